# W217: a node missed a rollback if the commits after it had expired too

**Found by** a model, while fixing [W216](W216-a-rollback-behind-erased-parents.md).

**How it showed.** No indexer ran. Between two reads of a node, writers rolled X back, appended twice, and expired the first of those commits. `max_staleness_ms` still got X. In a table of format 1, W216's history was enough.

**Cause.** The table's metadata is the same as after two appends on X and that expiry, and a node served what it did not know to be abandoned.

**Fix.** Where the line of `main` is cut before it reaches the served snapshot, that snapshot is in doubt. The node follows the line through the earlier metadata files, and queries with `max_staleness_ms` wait for that (`follow/knowledge/rollbacks.rs`).
It remembers the last head that it has traced, so an expiry of commits that it has seen costs no read. This replaces W216's rule, and also fixes [B212](B212-a-replace-counts-as-a-rollback.md).

**Cost.** After such a cut, each node reads at most one metadata file for each commit since its last read, one after the other. A node that has just started reads them back to the served snapshot.
If one is gone or denied, the node refuses `max_staleness_ms` until an indexer has caught up.
A model tester showed that this needs no outage. Beside a writer that overwrote, expired at once and kept one earlier metadata file, 0.5% and 17% of such queries were refused in two runs.

**Tests.** `test_a_rollback_is_known_although_an_expiry_has_erased_the_parents[2]` in `tests/changes/test_undone_commits.py` and the two tests after it. Their cases with a rollback and an expiry failed without the fix.
