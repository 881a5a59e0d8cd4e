# H159: Python's own `max_staleness_ms` failed `batch` and `mine`

**Found by** a model tester, at 3714f659. [W211](W211-python-goes-back-to-rolled-back-rows.md)'s fix had caused it.

**How it showed.** After one table's rollback, a plain `batch` failed because its subquery's table lagged by seconds. An idle client's `batch` and `mine` also failed in the first seconds of a catalog's outage.

**Cause.** After a rollback, or a step that no node could trace, the call held a staleness of about 0. That binds all of a request's tables, and a batch kept the value for its retries.

**Fix.** Probes prove that for their own table. The call holds only `at_least`, and passes if it has read a snapshot that a probe found before or afterwards.

**Cost.** If the table moves both before and after the call's read, the call runs again with the staleness, which is worked out for each request. If that is refused, it runs once more without.

**Tests.** `test_a_rollback_asks_nothing_of_another_table` and `test_an_idle_client_is_answered_early_in_an_outage_of_the_catalog`. Both failed without the fix, for `batch` and for `mine`.
