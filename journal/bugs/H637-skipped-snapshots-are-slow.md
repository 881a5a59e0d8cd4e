# H637: skipped snapshots are slow

**Found by** a model tester, in release 0.6.0.

**How it showed.** After a backlog of upserts, skipped snapshots get their versions very slowly.

The work is quadratic: a skipped snapshot cost 38 requests to the store in a backlog of 10 upserts, and 358 in one of 120. Most are not for the table's files. The cause is not traced.

It is open. `test_skipped_upserts_cost_the_same_however_many_came_before` in `tests/test_open_outages.py` is expected to fail.
