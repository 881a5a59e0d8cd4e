# H68: copies from peers overload the nodes that send them (fixed)

**Found by** a model that checked the serving simulation, in which such copies had cost the sender nothing.

**How it shows.** At 80% of the peak load, seeds 3678 and 6147 fail 77 and 62% of the bystanders' queries for 3 s, and seed 60 and one schedule of four nodes still fail queries 10 s after their faults. All four passed in release 0.4.0, whose copies came from the store.
At half of the peak, a zone that returns empty beside a slow store fails queries again, and a restart whose copy takes 6 s fails them for 10 s, where the bound is 9.

**Cause.** A real node took 0.16 CPU seconds to send 102 MB to a peer, in each of three tries on a busy machine. It sends whatever it is asked for, however long its queue is, and after a fault the warm nodes are also the busiest.
With that one cost taken out of the model, all six cases pass. The overload itself has not been shown on real nodes.

**Fix.** A node whose calls wait 10 ms for a core refuses chunks. A spare copy then waits, and any other takes that chunk from the store. A copy that queries are missing asks no peer at all, since a peer that has it must be in trouble itself.
[The journal](../after-a-lost-zone.md) has what each change gains.

**Tests.** Those seeds and schedules, in `crates/serving/tests/simulation`.
