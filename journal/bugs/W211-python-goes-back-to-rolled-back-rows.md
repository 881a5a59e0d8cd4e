# W211: Python went back to rolled-back rows after it had seen the rollback

**Found by** a model tester, at b7e88470.

**How it showed.** X was rolled back to its parent A, and one node had lost the catalog. A client got X, A, X, A and so on. Behind a balancer, a call with `at_least` got X after the snapshot that had replaced it.

**Cause.** X meets the bound `at_least: A`, and the client kept nothing of the rollback. Searches, searches with a bound, long calls and subqueries each had a check of their own, and one still took a sequence number for proof.

**Fix.** The client keeps one floor for each table (`memory.py`): the last snapshot, and the time at which it last gave one up. A new snapshot must descend from the first and have been the head since the second, which the node proves under `max_staleness_ms`.
Every kind of call passes one check (`bounds.py`), and no step takes two requests to reach the same node. If two calls overlap, both their snapshots bound the next.

**What lost.** A list of abandoned snapshots would miss their descendants, which the client may never have seen, and would bar a snapshot to which `main` returns.

**Cost.** For a minute after a rollback, and always with `max_staleness_ms`, a call makes one more small request when the table has moved on. After a rollback, a client with `max_staleness_ms` is refused by a node whose proof is older than that, unless it serves the client's very snapshot.

**Tests.** `tests/client/test_lagging_nodes.py` runs every kind of call against a model of lagging nodes behind a balancer, with rollbacks and returns. Each of its four groups of 50 seeds failed without the fix, and 2,400 further seeds passed with it.
The test of a pickled client there replaces W195's, which looked only at an inner number. It fails in both directions if the times are pickled as they are.
