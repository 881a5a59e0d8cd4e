# B10: the guard kept a replaced table's rows, and the index followed an older table at once

**Found by** two model testers, at release 0.3.0. [The metastore's entry](B10-metastore-entry-grows.md) has its own entry.

| How it showed | Cause | Fix |
|---|---|---|
| After `CREATE OR REPLACE` without rows, no expiry could free the old ones | Without a head, the guard stayed on the newest old snapshot | Once the empty table is served and the hold is over, all our tags go |
| The index followed an older table within a second, on format 1 or once the state was 30 s old | Lag showed only in sequence numbers, and the 30 s ran from the state's last change | The metadata log and time show it too. The 30 s run from when the table went back, and no commit is made in them |

**Twins.** While a replica hid the planner's own commit, it made that commit again and again. It now waits for it for 30 s.

**Cost.** Commits to a table without a head have no guard, like those to a new table. The tombstone keeps them from bringing back a dropped index.

**Test.** `no_tag_of_ours_outlasts_the_hold_in_a_table_without_a_head` and `a_replica_that_hides_our_commits_does_not_multiply_them` in `crates/version/tests/protocol/scenarios/deleting.rs`,
and `test_a_table_of_format_1_is_not_followed_back_at_once` in `tests/changes/test_restores.py`.

## Old cursors got an untrue 400

**How it showed.** After an upgrade, a cursor of the earlier release got `bad_request`. The first fix knew 0.3.0's signature, and a model that tested upgrades found that cursors of 0.1.0 and 0.2.0 still failed so.

**Cause.** A signature covers the request as that release encoded it, so it cannot be checked without keeping each old encoding.

**Fix.** A cursor now starts with a mark of its version. One in bare Base64 is of an earlier release, and gets `snapshot_expired`.

**Test.** `a_cursor_of_an_earlier_release_has_expired` in `crates/query/src/coordinator/cursor.rs`.
