# One copy in each zone, and no cold call while a copy lives

## The problem

A lost zone collapsed the service ([H454](bugs/H454-a-lost-zone-at-a-billion-rows.md)), and so did many small nodes ([H373](bugs/H373-many-nodes-collapse.md)). Four rounds of patches had not ended that.
A model's study showed both on one machine. Each is a loop in which a queue sends work down a dearer path, and that work lengthens the queues. Several loops ran side by side, so no single rule helped.

| The study's trial, on 24 nodes without a zone | Failed in the second 12 s |
|---|---|
| Unchanged | 86 to 92% |
| No stranger reads for a crawling owner, or no deputies, or no hedges | 84 to 91% |
| While a holder lives, only holders are asked | 38% |
| Three owners alone | 0 to 2% |

## The rules

| Rule | What it replaced |
|---|---|
| Three zones with disks of 1.4 times the index are three sides. Each places its copy as if there were no other | A last owner after each loss, and copies for the lost zone |
| While a node with a copy lives, no other is called | Crawling, deputies, `has_to`, sought and third copies, the store's lateness, and hedges to cold nodes |
| What a node lacks is remembered. A round that passes it over raises a question, which is sent beside the query, once a second at most | A decline each second on the queries' path |
| Only CPU time calls for a replica, and only such a question starts one. It copies only from peers | Waits and stray calls that started copies |
| A busy peer sends copies at a bounded pace, and a copy that can wait does not turn to the store | Refusals, after which the copy filled the store |
| A partial round splits a call only if it failed, or if its node tells of a stalled read | Splits at half time, and after a refusal |
| A home has disks of twice the index for each copy | 1.5 times, which left no room for columns and stripes |

Two owners read a new part from the store, and the third gets it from them. A stripe's further copies keep two owners, so their memory is unchanged.

## Options that lost

- **A third owner beside the old pair.** It would move nothing when a table outgrows three copies, but every change of the members would touch all zones. It was not built.
- **Reading the store when a peer is busy.** When a zone returned empty beside a store of 25 MB/s, 30% of the queries failed, against 1.9% without it. Each figure is one run.
- **A trickle from busy peers.** At 16 or 64 MB/s for each core, small simulated clusters recovered too late. At 256 they pass.
- **One fixed reader where no node has a copy.** On disks under two copies it was swamped, and up to 92% failed in the worst 3 s. A later reader now takes over if it is clearly quicker.
- **Only gossip makes a silent node lost.** On disks that lack second copies, a pause of one node then stops most queries for seconds. A wait of one second gave a p99 of 1.4 s where 400 ms is required.
- **One second of silence, whatever the queues.** A simulated cluster of 703 nodes stayed collapsed after an overload, since swamped nodes passed for lost.
- **No wait where there are no queues.** A burst made holders pass for lost, and queries read the store beside them.

So a silent node is lost after twenty times the queues' delay, and after a second at least. That second is waived only where the disks are too small for all second copies.

## The simulation

It had small segments, and its reads of rows did not share the store's limit. `lost_zone.rs` has 24 nodes, segments of 750 MB, a store that gives the index in 96 s, and two hosts that are three times slower.
These are the answers a second, of 800, in the second 12 s of the loss, with three seeds.

| Workload and disks | Old policies | New |
|---|---|---|
| Directory, five times the index | 78 to 423, with a p99 of 5 s | All, with a p99 under 300 ms |
| Segments, five times | 241 to 742 | All |
| Segments, three times | 222 to 738, with a p99 of 1 to 4 s | About 420, with a p99 under 1 s |

The last line is the price of the second rule. With two copies, a slow last owner limits the cluster until it is replaced, where cold calls sometimes escaped that.

## Real processes

The study's scripts ran on eight cores of a busy machine, and no answer was checked. The first had 4M rows in 100 segments, on disks of about 4.5 times the index.
The starred runs had a quieter machine, and a build from before the last rules for silence and for sending. The others overlapped a whole test run, which made a query up to half as dear again.

| Failed, % | Release 0.6.0 | Now |
|---|---|---|
| 24 nodes lose a zone: the first and second 12 s | 35/23 | 0.4/1.8*, 1.5/4.1, 2.5/0.3 |
| The zone returns empty | Not run | 1.9*, 1.9, 30 |
| The loss under ingest | Not run | 0/0.2 |
| 100 nodes start at once: the first and second 10 s | 51/94 | 5/0*, 3.3/0 |
| 100 nodes under ingest, and when a tenth are killed | The study had 27 to 88 | 0/0*, 4/40, 61/57 |
| The same with [one more rule](bugs/H373-many-nodes-collapse.md), which was not kept | | 20/38, 0/0 |

**No run met the target,** since the p99 stayed over 2 s without a zone. After a loss, queries read almost none of the index from the store, and their CPU time stayed as it was.
In the return that failed 30%, index and rows together took 18 of the store's 25 MB/s. Which copies read it was not traced.

## Tests that changed

| Test | Change and reason |
|---|---|
| Both owners ten times slower | It demanded cold calls beside living owners. Its schedules keep their bounds, but now run in three zones with three copies. With two copies, 64 to 71% fail in the worst 3 s, where half may |
| Refusals end within 5 s of an owner's loss | It demanded deputies. With three copies no query may fail. With two, refusals must end within 15 s |
| An overload copies nothing with every seed | It was expected to fail. It now runs without commits, and allows no copy and no cold read |
| Two tests of shrinking disks | They were expected to fail, and passed all 200 streams once. They now must pass 24 |
| Nodes that lose time in bursts | The sound router keeps its bounds. The planted bug must be 10 ms worse, where it was 20 |
| Groups of replicas | Its disks are larger, so that the home still has 16 nodes |
| The router's unit tests | Those of crawling and of the store's lateness went with their code |

## What is left

- Routing shrank by only 70 lines, and sides and questions added more than that. The two-copy placement, `unsteadiness` and replica groups remain.
- A node's copies have a pace for each urgency, and missed ones have none.
- A home's size follows from the index's bytes alone, and not from its columns' measured size.
- A table that outgrows its third copy is placed anew.
