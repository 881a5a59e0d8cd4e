# B53: a slow clock made a snapshot older than the index

**Found by** a model tester, in a recorded history.

**How it showed.** In a version 1 table, the last commit before `index create` came from a clock that was 50 s ahead of the next writer's. A snapshot of those 50 s that the indexer skipped got 404 for good.

**Cause.** Without sequence numbers, only the times told whether a snapshot came after the index was created. The same test tells which definition a skipped snapshot gets after an alter.

**Fix.** A snapshot of `main` that descends from the head of that moment counts as later too. A snapshot off `main`, or one whose line has expired, still has only its time.

**Cost.** One walk along `main` for each such question about an earlier snapshot.

**Test.** `test_a_slow_clock_makes_no_skipped_snapshot_older_than_the_index` in `tests/changes/test_restores.py`.
