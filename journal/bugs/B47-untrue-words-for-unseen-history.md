# B47: untrue messages for history that expired before an indexer saw it

**Found by** a model tester.

**How it showed.** `at_least` said of such a commit that the catalog did not have it *yet*, and `exact` that the table had no such snapshot. `at_least` said of a kept snapshot behind such a gap that it had expired.
The expired snapshots of a branch got the first two messages even if an indexer had seen them.

**Cause.** The messages named one of two causes that cannot be told apart, since snapshot ids are random. The ancestry of branches was recorded, but no query looked at it.

**Fix.** The messages name both causes, or the gap. A branch's expired snapshot gets `snapshot_expired` from `exact`, and `at_least` says whether a branch still leads to it.

**Tests.** `test_history_that_expired_unseen_is_refused_for_that_reason` in `tests/changes/test_history.py`, and `a_snapshot_of_a_branch_that_expired_unseen_is_known_for_what_it_was` in the protocol's scenarios.
