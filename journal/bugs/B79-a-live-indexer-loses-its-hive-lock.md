# B79: a live indexer's Hive lock was freed during its swap

**Found by** a model tester, as a regression of a fix for [H7](H7-lakepin-stops-the-writers.md).

**How it showed.** Hive took 9 s for a swap. An indexer, also the holder itself, freed the lock meanwhile. A writer then overwrote the confirmed tag, and its expiry ended a young cursor.

**Cause.** Six seconds without a heartbeat counted as death, but a holder sent none during its swap, for which it waits 10 s.

**Fix.** An indexer renews its lock every 2 s while it swaps. A lock is freed only after 12 s without a heartbeat, which is longer than that wait, so failed renewals alone do not lose it.

**Still open.** As before that regression, a swap can land after its lock is gone: if it takes over 10 s, so that its holder unlocks, or if the holder is paused between its last check and the swap.
Indexers swap only where the metastore checks that, and a command's lock is never freed, so no writer's commit is lost. Closing the gap needs a commit that fences off the late swap before the unlock, which was not tried.

**Cost.** A dead indexer's lock stays for 12 to 15 s, where it was 6 to 13 s. Each indexer sends `show_locks` every 2 s, where it was 6 s.

**Tests.** `test_a_live_indexer_keeps_its_hive_lock_through_slow_calls` in `tests/catalogs/test_locks.py`.
`test_a_swap_that_takes_over_ten_seconds_lands_under_its_hive_lock` is expected to fail.
