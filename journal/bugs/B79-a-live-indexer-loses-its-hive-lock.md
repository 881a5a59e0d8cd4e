# B79: a live indexer's Hive lock was freed during its swap

**Found by** a model tester, as a regression of a fix for [H7](H7-lakepin-stops-the-writers.md).

**How it showed.** Hive took 9 s for a swap. An indexer, also the holder itself, freed the lock meanwhile. A writer then overwrote the confirmed tag, and its expiry ended a young cursor.

**Cause.** Six seconds without a heartbeat counted as death, but a holder sent none during its swap, for which it waits 10 s.

**Fix.** An indexer renews its lock every 2 s while it swaps. A lock is freed only after 12 s without a heartbeat, which is longer than that wait, so failed renewals alone do not lose it.

**The rest.** A swap could still land after its lock was gone: if it took over 10 s, or if its holder was paused. A writer that had read the table under its own lock then overwrote it. The same could take a tag that `keep` had confirmed.
A commit now succeeds only if its lock is still held after the swap. Any other guard is *settled* before a version rests on it: the pointer is read under a new lock, when every writer that could overwrite it has ended.
That also covers the late swap of an earlier planner. `keep`, `keep --release`, `index create` and `index drop` do the same when they find their work done by an earlier try.
A node can still see a reader's pin that is then overwritten. That work has no pin until the next commit, as in [B3](B3-long-work-loses-its-snapshot.md).

**Cost.** A dead indexer's lock stays for 12 to 15 s, where it was 6 to 13 s. Each indexer sends `show_locks` every 2 s, where it was 6 s.
Each commit makes one more call under its lock, and a new planner may take the lock once without a commit.

**Tests.** `test_a_live_indexer_keeps_its_hive_lock_through_slow_calls` in `tests/catalogs/test_locks.py`.
The two tests after it let a swap land under a writer's lock. They replace one which demanded that no swap outlives its lock, which a pause rules out.
