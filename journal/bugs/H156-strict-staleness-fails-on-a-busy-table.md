# H156: on a busy table, Python's calls with a small `max_staleness_ms` failed

**Found by** a model tester, at 3714f659. [W211](W211-python-goes-back-to-rolled-back-rows.md)'s fix had caused it.

**How it showed.** With `max_staleness_ms=0`, each call after a client's first raised `IndexBehind`, while HTTP answered in 1 to 4 s.

**Cause.** The client's probes held the caller's staleness with a deadline of 1 s, which is less than indexing takes.

**Fix.** Probes hold the caller's staleness only if it allows more than the default. A stricter call proves its own, and holds the client's bound from the start, as a plain one does.

**Cost.** None.

**Test.** `test_slow_nodes_answer_within_the_callers_limits` in `tests/client/test_lagging_nodes.py`, which failed without the fix. The model's nodes now have deadlines, slow answers and slow catalogs, and may send no `head_age_ms`.
