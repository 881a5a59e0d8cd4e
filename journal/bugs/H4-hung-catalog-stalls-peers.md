# H4: one node's hung catalog failed the other nodes' queries

**Found by** a model tester with recorded histories, at release 0.3.0. It may be the cause of the failures beside a restart at a billion rows, which was not run again.

**How it showed.** A node that started while its catalog hung made the others fail a third of their queries. One hung watcher failed every `ref`, `exact` and `as_of` of the node that asked it first.

**Cause.** A peer's call waited for the node to open its table, while the node went on answering pings. Watchers were asked in turn, with no time limit.

**Fix.** Every call from a peer waits half a second for the table, and is then refused as by a node that is down. That costs nothing of the budget for extra calls, and the router avoids the node for a while.
Named snapshots ask one more node every half second, and take the first answer.

**Twins.** The same wait held up calls for a newly created index, and for relayed roots. A catalog that failed at once used up the budget for extra calls. All go through the one function now.

**Cost.** A catalog that is slow for all gets reads from more nodes.

**Tests.** `test_a_node_that_starts_without_the_catalog_holds_no_query_up` and `test_named_snapshots_are_found_while_the_catalog_hangs_for_one_watcher`, in `tests/faults/test_outages.py`.
