# H157: a Python client that learnt of an old rollback was refused while the index was behind

**Found by** a model tester, at 3714f659. [W211](W211-python-goes-back-to-rolled-back-rows.md)'s fix had caused it.

**How it showed.** A rollback and a later commit were indexed, and the indexers then stopped. A client that had seen the undone snapshot was refused until they caught up, also with `max_staleness_ms` of an hour.

**Cause.** It demanded a snapshot that had been the head since it noticed the rollback.

**Fix.** It demands one that has been the head since it saw the undone snapshot. If that one was committed later, the next must have been the head since that one was, so the versions of a backlog pass too.

**Cost.** If the first answer after a rollback is an older snapshot, or tells no age, any other must still have been the head since that answer. Nothing else tells it from an undone one.

**Test.** `test_an_old_rollback_ends_no_stale_queries` in `tests/client/test_lagging_nodes.py`, which failed without the fix.
