# H155: right after a rollback, Python's `batch` and `mine` raised `SnapshotAbandoned`

**Found by** a model tester, at b7e88470.

**How it showed.** Nine of twelve calls that named no snapshot failed, until the rollback was indexed.

**Cause.** The client's probe got the abandoned snapshot, which became the call's bound. Only the bounds of subqueries were dropped on a refusal, only once, and not under `skip_errors`.

**Fix.** Any call that is refused for good while it holds a bound of the client's runs again without, under the one check of [W211](W211-python-goes-back-to-rolled-back-rows.md).

**Cost.** A call whose own bound is abandoned may be sent twice before it fails.

**Test.** `test_no_call_goes_back_or_fails_for_a_bound_of_the_clients`, which failed without the fix.
