# L381: an old Trino's snapshot that expired unseen suspended nothing

**Found by** a model tester, at 7467272a. It saw the commits, and no loss.

**How it showed.** While no indexer runs, an old Trino writes, and its snapshot expires. The next indexer commits, which can set off [L60](L60-commits-make-old-trino-lose-rows.md). The consent was false in that case, but the manual promises its suspension.

**Cause.** A permit judged only retained snapshots.

**Fix.** Each permit also judges the snapshots that have come and gone since the table was last judged (`crates/version/src/metadata/judged.rs`). So it holds in `Catalog::commit`, for indexers and commands alike, and for each try of a commit.

- Three things say that a state needs no more judging: the consent names the state for which it was given, the table's record names the one that its commit was planned on, and a process remembers its last. The record travels with the table, so no restore of `_lakepin` can move it on. The other two count only where the metadata log names their file, since a restored catalog gives out sequence numbers again.
- No file is read if the table still has a snapshot for every later sequence number. Otherwise its earlier metadata files are read, newest first and beyond the log's own length, until each number has been seen or a judged state is reached.
- Format 1 has no such numbers, so all files since the last judged one are read. After a long time without indexers that can take minutes, for which new versions wait. It was not measured.
- A file that cannot be read stops commits, until it can or the operator chooses again. Versions go on without tags meanwhile, as on a table without commits.

**What failed.**

| Attempt | Why it lost |
|---|---|
| The planner searches the whole metadata log before its first commit | Its own tests passed. But tags, and so versions, waited for old files, which broke `test_no_version_waits_for_the_earlier_metadata_of_a_branch` and `test_at_least_outlasts_a_store_that_refuses_old_metadata_for_a_while`. `keep`, `alter` and `commits` did not search at all. Its code was lost |
| Versions go without tags once a search has lasted 5 s | All tests on real processes passed. In the protocol's simulation, one lost or paused read then cost a served snapshot its tag, in 3 of 800 schedules and 3 of 48 crowded ones |

So a file now counts as withheld only after four tries, of 15 s at most in all, between which the index's state could be read.

**Twins.** A rollback before the expiry, a branch, format 1, a restored catalog, and a snapshot that comes and goes between a commit's plan and its try all have tests. On REST, the last is seen only if the head has moved, as [L300](L300-a-commit-lands-on-an-old-trinos-snapshot.md) explains.
`status` and `doctor` read no old files, so they show the suspension only once an indexer has noted it.

**The limit** is a snapshot whose metadata files have all been deleted, or which only a deleted file leads to. Only a snapshot's summary names its engine, and only metadata files hold summaries. Without them, the table reads the same whether that Trino or any other writer made the snapshot.
To end the commits in one case would thus end them in both: for every table whose expiry and deletion of old metadata overtake a stopped indexer, although nothing speaks against its consent.
`test_the_limit_is_a_snapshot_of_which_no_file_is_left_to_tell` searches the whole store and the catalog for Trino's key, and finds it in those files alone.

**Tests.** `tests/catalogs/test_consent_forgotten.py` and `test_consent_in_a_race.py`.
