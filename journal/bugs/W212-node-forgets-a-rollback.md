# W212: a node forgot a rollback, and served its rows again

**Found by** a model tester, at b7e88470.

**How it showed.** The store refused the index's objects, so nodes could mount no new version. They refused a rolled-back snapshot under `max_staleness_ms`, but served it again after some 17 more commits.

**Cause.** Nodes looked for rollbacks only of the 16 newest versions, and not of the one that they served.

**Fix.** Each read of the table also judges the served snapshot. What a node has learnt of that one, from a read, a peer or a query's `at_least`, stays with it until `main` has the snapshot again (`follow/knowledge/state.rs`).

**Cost.** None to speak of.

**Test.** `test_a_rollback_is_known_however_many_versions_cannot_be_mounted`, with the rollback before and after those versions. Both failed without the fix.
