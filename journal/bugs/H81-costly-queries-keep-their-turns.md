# H81: costly queries in the light lane stopped all other clients

**Found by** a model tester, at bfd5146d.

**How it showed.** On an idle node with two threads, two searches with 200 `ILIKE` patterns failed 93% of another client's queries for a minute.

**Cause.** A new shape starts in the light lane. Each computation there took one of the node's turns, and kept it until it ended.

**Fix.** A light query that turns out to be costly is stopped, and starts again in the heavy lane.

- That happens once one of its calls, or its coordinator, has computed for 100 ms, or a call has fetched 32 MiB of rows. It covers searches that were taken for brief ones too.
- One computation on a node may go on until 500 ms, without its turn. Otherwise, queries that all lack the same decoded column would each be stopped before one had made it.
- The client's other queries of that shape move at once, whether they run or wait. After six costly new shapes in a row, its further new shapes start in the heavy lane.
- A turn of over 20 ms sends its client's waiting computations behind those of other clients.

Trying other kinds of costly query showed that the gate had faults of the same kind, which [H15](H15-unequal-shares.md) describes.

**What was not chosen.** A computation could go on where it is, in slices. But it would keep an async thread at full priority, since a process may not raise a thread's priority again, and a burst would take all such threads.

**Cost.** The first costly query of a shape loses up to half a second of work, and then waits in the heavy lane's line. Nodes tell each other of a new kind of failure.

**Tests.** `test_light_queries_do_not_wait_for_those_that_turn_out_costly` in `tests/test_sharing.py`, `another_client_is_next_after_a_long_turn` and `a_new_shape_is_judged_by_its_clients_last_new_ones`.
