# A thousand nodes

## The question

Do 250 and 1,000 nodes bear 800 queries a second at a sudden start, under ingest, and while a tenth are killed? None may fail, the p99 must be under 400 ms, and new bytes may leave the store at most three times.
The last run of [so many](events-at-the-peak.md#many-nodes) shared 32 cores and collapsed, and routing has been rewritten since. A thousand processes need more threads and cores than one machine has to spare.

The plan is 21 query machines of 6 cores with 12 and then 48 nodes each, a driver and an indexer of 8 cores, a writer of 4 and two stores of 4. That is 154 cores for about 15 minutes.

    bench/run.py fleet_crowd

## The run

**Nearly so.** A release build without link-time optimisation ran for 17 minutes, which took 43 core-hours. It had the first form of [the refusals by full nodes](full-nodes-refuse.md), and the counters that were read showed no such refusal. Every figure is one run.
The table had 10M rows of 256 dimensions in episode order, in 100 segments. A node had two threads, 120 MB of memory and 480 MB of disk, so about 30 held the index and the others only coordinated. Ingest was 10,000 rows a second, with relabelling, compaction and expiry.
Traffic between the machines passed through tunnels, which used their cores. Of 70 checked answers none was wrong, but those of the larger sudden start were not checked.

| Nodes | Phase, of 30 s | Failed | Median, and the p99 of the best and the worst 3 s, ms | CPU ms a query | Programs | Kernel | Host | Idle |
|---|---|---|---|---|---|---|---|---|
| 252 | A sudden start | None | 119, 149 and 636 | 13.3 | 8% | 9% | 4% | 79% |
| | Ingest | None | 127, 218 and 341 | 20.2 | 10% | 13% | 12% | 64% |
| | A tenth killed | None | 125, 182 and 280 | 19.7 | 11% | 13% | 9% | 67% |
| 1,008 | A sudden start | None | 130, 187 and 276 | 21.1 | 10% | 14% | 12% | 64% |
| | Ingest | None | 137, 223 and 407 | 26.4 | 13% | 16% | 11% | 59% |
| | A tenth killed | 1 of 24,000 | 133, 220 and 569 | 30.5 | 15% | 18% | 8% | 58% |

The p99 of the smaller sudden start was 340 ms. Those of the two loads with ingest were 240 and 329 ms, and their commits were searchable after 6.2 and 9.9 s at the p99. New bytes left the store 2.4 and 3.2 times, with the copies that replaced lost ones.
The one failure was a query whose node was killed, and whose second try met another such node. The limit of the median is one read of the store, which takes up to 120 ms. No machine waited for its disk.

| Until nodes are ready | Half of the machines | 90% | The last |
|---|---|---|---|
| 252 | 10 s | 12 s | 13 s |
| 1,008 | 39 s | 41 s | 42 s |

That time is in proportion to the nodes. By reading, twelve open the table at once, so that the catalog has no stampede.

## What grows with the nodes

| What | The measurement | What was done |
|---|---|---|
| A query's CPU time | It rose by a third to a half for four times the nodes. A node that only coordinates had 15 threads, 63 open files and 105 MB | Nothing. No function had 4% of the nodes' time |
| Calls to dead nodes | Each node found the same few dead ones anew, about 90 times in all | [H900](bugs/H900-a-lost-peer-is-forgotten.md) is fixed |
| Declined calls | None at either sudden start, and 71,000 in 100 s of ingest on 1,008, with 27,000 more reads of the index | Not traced. A node may serve a version that is 20 s old there, whose parts the owners have let go of. That may also be why new bytes left the store more often |
| Questions about copies | By reading, a coordinator of one query a second would ask each replica again with each query | A node now tells all that it holds |
| The load's own checks of health | They would have been 20,000 a second | They are 2,000 at most |

## The first try failed

It had the same rows in a fleet's order, in 200 segments, each of which had only seven frames of an episode. A query then took over 100 CPU ms, and the machines had 11% of their time left: programs had 47%, the kernel 32% and the hosts 10%.
At the sudden start of 252 nodes, 60% of the queries failed, half of them after 2.5 s or more, and the others' median was 1.5 s. Over a third had been learnt as heavy, and no node refuses the calls of that lane. So they spent half of their deadline in lines ([H373](bugs/H373-many-nodes-collapse.md)).
The nodes also copied 29 GB to each other for replicas, which brought no cores, since all shared the same machines.
