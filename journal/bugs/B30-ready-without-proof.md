# B30: a restarted node was ready before it could answer

**Found by** `test_a_rolling_restart_fails_no_query`, which failed once on a busy machine.

**How it showed.** A node that had passed `/readyz` refused a query with `index_behind`, while its peers answered.

**Cause.** It started just after a commit, and the indexer took 3 s for that. So the node had never seen its version's snapshot as the head. It also could not take its peers' word for it, since each names the catalog by
another address, and no commit had yet shown it that those lead to one catalog. Readiness asked only whether the version was mounted.

**Fix.** A starting node is ready once its versions are proved fresh too. It waits no more than the 10 s that it already had for its first copies, since with the indexers down no node may have a proof.

**Cost.** A node that starts while an index is stuck is ready up to 10 s later. One that cannot take its peers' word still refuses queries if the index stays behind for longer than that.

**Test.** `test_a_node_that_cannot_prove_its_version_fresh_is_ready_only_after_a_while` in `tests/faults/test_outages.py`.
