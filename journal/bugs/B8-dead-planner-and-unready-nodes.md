# B8: all nodes were unready after an outage of the store, and a wanted version waited for a dead planner

**Found by** model testers of histories and of table changes, at release 0.3.0.

**How it showed.** After the store had hung for about 5 s, no node was ready for a second. After the planner of an idle table was killed, a query on a branch got `index_behind` for 46 s.

**Cause.** A node compared its own earlier probe of the store with its peers' later ones. And a request for a version did not count as work that waits for a planner.

**Fix.** A node probes once more after a peer has succeeded. A request for a version counts as waiting work, as a report of damage does.

**Cost.** A node that has really lost the store says so one second later.

**Tests.** `test_no_node_takes_the_end_of_an_outage_of_the_store_for_a_fault_of_its_own` in `tests/faults/test_outages.py`, and
`test_a_query_for_a_branch_makes_another_indexer_take_over` in `tests/changes/test_history.py`.
