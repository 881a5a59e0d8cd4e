# B157: `as_of` is refused after an upgrade (open)

**Found by** a model tester, in upgrades from 0.4.0 and from bfd5146d.

**How it shows.** `as_of` the time of a kept snapshot goes from an answer to 410, if an expiry and the removal of old metadata files came before the upgrade.

**Cause.** Since W128, a recorded time counts only for a table that has seen its end. Earlier records name no sequel to check that by.

**Why no fix is possible.** Take two histories under an earlier release, in which S is the head, B follows it and then expires, and the metadata files go.

1. B is committed at time 2, and the index records that S ended then.
2. B is committed at time 1, while a copy has the table's name and its index. The copy is rolled back at time 2, and the index records that S ended then. The table gets its name back, which takes no `bind`. Those releases record only one end for each start, so they never note time 1.

Both leave the same record of S, the same links and the same table. The copy's own later times are dropped from the log once their snapshots expire. Between times 1 and 2 the right answer is S in the first, and a refusal in the second, which is W128. Only a refusal fits both. Nobody else has checked this proof yet.

**Test.** `test_as_of_finds_a_kept_snapshot_by_a_time_that_an_earlier_release_recorded` in `tests/changes/test_history.py` is expected to fail.
