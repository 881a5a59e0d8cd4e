# H634: a repair walks the history

**Found by** a model tester, in release 0.6.0.

**How it showed.** The repair of an index file waits for a walk through all retained snapshots.

**Cause.** `Investigator::investigate` reads the root and the file lists of each retained version in turn, and takes new reports only afterwards. With 600 snapshots a second repair took 100 s.

It is open. `test_a_second_repair_does_not_wait_for_a_walk_through_all_snapshots` in `tests/test_open_outages.py` is expected to fail.
