# H158: with a slow catalog, Python could not get past a rollback

**Found by** a model tester, at 3714f659. [W211](W211-python-goes-back-to-rolled-back-rows.md)'s fix had caused it.

**How it showed.** With 1.2 s for each load of the table, `batch` and searches with `at_least` or `max_staleness_ms` failed, while a new client was answered.

**Cause.** A probe had 1 s, in which no node could find that its bound was abandoned.

**Fix.** If neither the short probe nor an answer's age settles it, the client probes with the caller's whole `deadline_ms`.

**Cost.** A node that is behind holds a call up for one more deadline before the next is asked.

**Test.** `test_slow_nodes_answer_within_the_callers_limits` in `tests/client/test_lagging_nodes.py`, which failed without the fix.
