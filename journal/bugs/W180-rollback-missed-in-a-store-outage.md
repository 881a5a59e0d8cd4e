# W180: in an outage of the store, a node served a snapshot that it knew to be rolled back

**Found by** a model tester, with six nodes on a REST catalog.

**How it showed.** The store refused the nodes, and a commit was rolled back. One node went on giving its rows under `max_staleness_ms`, although it had read the catalog since, and its peers refused.

**Cause.** An observation was as old as the older of its two reads, of the table and of the index's state. That time stands still without the store, so an earlier read of the table could win against a later one.

**Fix.** The facts of the table go by the time of the table's read, and those of the index by its generation. A node's own read also looks for a rollback of the version that it has only heard of.

**Cost.** None to speak of.

**Tests.** `test_no_node_serves_a_rolled_back_snapshot_while_the_store_is_down` in `tests/faults/test_staleness.py`, and `a_rollback_is_learnt_from_a_reader_whose_state_is_older`.
