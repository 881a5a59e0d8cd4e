# H14: a Python client failed every search for good

**Found by** a model tester of the clients, at release 0.3.0.

**How it showed.** After `CREATE OR REPLACE`, expired history or a swap of tables, an old client failed while a new one worked. In format 1 it refused its own write if the writer's clock was slow. A batch gave up on one paused node.

**Cause.** The client adds a bound of its own to each search, and dropped it only after a rollback or when the served snapshot had a later time. It also ordered snapshots by their writers' clocks. One silent node used up all of a batch's time.

**Fix.** The client drops its bound whenever that is refused for good. Answers and the status have an `index_id`, by which it knows another table under the same name. Only ids and sequence numbers prove an order, and otherwise it asks the node. A batch tries every node once, however late it is.
Asking for the snapshot with `exact` needed no new field, but could not tell another table from a node on a lagging catalog.

**Twins.** A tester of the fix made the client go back, with a lagging node of 0.3.0 or a writer's slow clock. The client now forgets only once the node's catalog also says that it lacks the snapshot.

**Cost.** A new field in answers and in the status. In format 1, a search with `at_least` may take three more requests. A paused node still costs a batch 62 s.

**Tests.** The last three in `tests/client/test_snapshots.py`, and the last in `tests/client/test_resumed_batches.py`.
