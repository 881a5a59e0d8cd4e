# W216: PyIceberg's expiry of a rollback's target hid the rollback

**Found by** a model, while fixing [W213](W213-rollback-to-an-expired-snapshot.md).

**How it showed.** Between two reads of a node, writers rolled X back, appended, and expired the target. With the indexers down, `max_staleness_ms` still got X.

**Cause.** That expiry erases the ids of parents, so nothing showed where `main` came from.

**Fix.** The node looks in the earlier metadata files, as [W217](W217-a-rollback-inside-an-expired-stretch.md) describes. A rule by sequence numbers missed cases, and took a replace for a rollback.

**Cost.** That of W217.

**Test.** `test_a_rollback_is_known_although_an_expiry_has_erased_the_parents[1]` in `tests/changes/test_undone_commits.py`, which failed without the fix.
