# H46: an indexer that was told to stop left the table's Hive lock

**Found by** a model tester, before release 0.4.0.

**How it showed.** After SIGTERM to the only indexer during one of its commits, it exited with 0 at once. Its lock stayed, and PyIceberg's append waited.

**Cause.** A commit runs as a task of its own so that it always gives its lock up, but nothing waited for that task at the end of the process.

**Fix.** A Hive catalog counts its locks, from before the request until the unlock has been answered. An indexer that stops asks for no new lock, stops waiting for another holder, and exits once none is left.
A commit that holds its lock runs to its end. The other catalogs' locks end with the process, so nothing waits for their commits.

**Cost.** A metastore that does not answer can hold up a stop for 15 s, and the lock then stays. `lakepin cluster` kills its children after 8 s.

**What was left.** The tester also saw writers wait for up to 31 s after a planner was killed, where the documents said 20 s. Only a planner looks for left locks, so the takeover comes first, and the documents now say so.
Every indexer could look, but the others would then also free a live planner's lock during a slow swap, and let a writer overwrite its tags. That was not tried. A command that gets a signal still counts as killed ([H7](../../docs/known-issues.md)).

**Test.** `test_an_indexer_that_is_stopped_in_a_commit_leaves_no_hive_lock` in `tests/catalogs/test_locks.py`.
