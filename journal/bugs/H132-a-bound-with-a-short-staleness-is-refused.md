# H132: `at_least` with a short `max_staleness_ms` is refused

**Found by** a model tester, at d7c8f1f8. W145's fix had caused it.

**How it showed.** Two of five healthy nodes waited out the deadline and gave `index_behind`.

**Cause.** A peer's proof now counts only up to the node's own last read, which may be 20 s old. Only queries that chose no snapshot had the node read again.

**Fix.** A query with `at_least` does so too. No other choice takes a staleness.

**Test.** `test_every_node_proves_a_bound_with_no_staleness`.
