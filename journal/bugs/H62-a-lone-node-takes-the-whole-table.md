# H62: the first node of a new release took the whole table

**Found by** a model that read the Kubernetes example against the protocol between nodes.

**How it showed.** A node with another key was ready with 4 of 102 MB cached. On a billion rows it would have mounted more headers than its pod has memory.

**Cause.** Such a node is a cluster of one, and owns everything. Readiness waited only 10 s, and headers had no budget.

**Fix.** While a node of `--join` accepts connections but has not let it join, a node is ready only once it holds all the tables. Headers have a budget, and a node without peers that exceeds it refuses queries.
A key now changes within one cluster, and a release by a second set of nodes. See [handovers](../handovers.md).

**Cost.** A node whose headers exceed both 1 GiB and its `--cache-memory` mounts the rest when queries need them.

**Tests.** `test_a_node_with_another_key_is_ready_only_if_it_can_serve_as_well_alone` and the test of the key's change in `tests/test_placement.py`. No test has a gibibyte of headers, so none shows the refusal.
