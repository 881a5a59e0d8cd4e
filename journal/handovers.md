# Nodes that come and go

**Part of the code that this entry describes has been deleted.** [Taking turns](taking-turns.md) replaced its rates of copying, and what happens to a lost node's parts.

## The problem

A model tester ran 0.4.0 through a cloud's ordinary events, on twelve nodes with six cores, 4M rows, the reference caches and 130 queries a second. The loss of a zone failed 13 to 17% of the queries.
Replacing each node missed 400 ms in 37 of 50 seconds, and doubling them in up to 22. A restart of all on a store of 150 MB/s failed queries for 24 s, where one copy takes 6.5.
Each change of the members made nodes cold, and their copies then competed with the queries.

## What was chosen

Placement stays a pure function of the members, and a cold node still declines. What is new is that members tell their name, zone, size and stage.

| Cause | Change |
|---|---|
| Both owners of a ninth of the segments lay in the lost zone | Owners lie in different zones |
| A node that was stopped left every route at once | It stays a former owner for as long as it is asked |
| A new first owner evicted the only copy of one segment, to take over another that a peer was serving | What a node is asked about goes before what it takes over |
| A new node knew no former owners | It first places the table on the nodes that are not joining |
| A node was ready after 10 s, so a rollout stopped the next one | It is ready when it has both its shares, unless most nodes are joining |
| Both copies came from the store, at full speed | Peers come first, a second owner waits for the first, and reads give way at a 503 |
| A paused node counted as merely busy for as long as all others were busy | That lasts for 250 ms |

These were considered and not built.

| Option | Why not |
|---|---|
| A leader assigns the segments | It would move least, but needs an agreement that nothing else needs |
| A lost node keeps its seat for some minutes | Nodes that start later must agree on when it ends, and a replacement at new addresses doubles the seats |
| One placement for the serving nodes and another for those to come | When twelve join twelve, the first to finish has prepared for a 24th and is given a 13th |
| A node declines for lack of room, and the next stand-in is asked | The reference disks had no room anywhere, as below |

## Figures

`bench/events.py` ran on a quiet 32-core AMD EPYC, three events side by side, with one run for each column. Its load balancer then sent no queries to the nodes that started later, so the rows on replacing and doubling are of the old nodes alone.
It also sends queries when no node is ready, which the tester's did not. The second column's code also has [homes](homes.md).

| Event | 0.4.0, by the tester's scripts | 46de3e70 | 2cd8640c |
|---|---|---|---|
| A zone is killed | 16.6% fail | None fails, but 20 of 20 seconds are slow | None fails, and 13 are slow |
| A zone is paused | 12.6% fail | Two queries get no answer, and 11 seconds are slow | The run timed out |
| Each node is replaced | 37 of 50 seconds are slow | None of 52 is, and the worst p99 is 314 ms | |
| Doubled | 0.24% fail, and seconds are slow for 22 s | None fails, and 3 are slow | The run timed out |
| Halved | 3 seconds are slow | None is | |
| All restart | Failures for 24 s | 17 s | 17 s |
| A node joins while the store throttles | 282 of 720 fail | None of 1,848 fails | |

In the first run one query that was under way at the kill lost its connection. The script that had failed 282 of 720 queries later failed none, on a busy machine.
The changes were not measured one by one on real nodes. In the simulation, the schedules of events fail if zones, the handover, copies from peers or declining are each taken out.

## Why the lost zone stayed slow

The guess had been that eight disks hold one copy with room to spare. A log of each node's plan showed otherwise. A disk has 165 MB, and every node kept the whole directory of cells, which takes 42. That leaves four segments of 25 MB a node,
or 32 places for 32 segments and the new rows. So some segment was always cold, and copies displaced each other. Narrow columns also took their quarter back as soon as the segments in use did not all fit.

Commit d9105fe1 lets a copy of a stripe compete with the stand-ins' copies by how often it is asked for, and puts the columns after them. With a development build on a busy machine, at 60 queries a second,
the slow seconds fell from 16 of 18 to 4, the last of them the sixth, and the reads of the index from 1,075 MB to 396. The first seconds remain slow, since those disks hold only about one and a half copies.

## Why the restart stayed slow

Nodes read 2.2 GB for an index of 0.97. Cold queries had more bytes under way than the copies did, and each copy began again once a query missed it. Without those two, a busy machine read 1.6 GB and failed queries for 14 s.
Of the rest, about 0.5 GB should be the directory, which each of its twelve owners read from the store. Commit 4cd2a38a has one read it for all.
The last failures were `index_behind`: a new node needs a proof that its version is fresh, and the indexer shares the slow store.

## With all of those changes

This is one run of a development build like 4cd2a38a, at only 60 queries a second, on a shared machine with cores to spare. The later nodes got queries too.

| Event | Failures | Slow seconds | Worst p99, ms |
|---|---|---|---|
| A zone is paused | One in the first second, perhaps sent again to another paused node | The first 7 | |
| Each node is replaced. The load ended first, after 54 s | None | 1 | 470 |
| Doubled | None | None | 395 |
| Halved | None | 5, which were not traced | 686 |
| All restart, and read 1.4 GB | For 11 s | The first 14 | |

## What is left

- A whole cluster is ready after 10 s although its copies may take minutes. Queries then get few of its reads, and will fail under a heavy load.
- A node's headers come from the store, and not from peers.

[A later entry](room-and-rations.md) has the causes of the slow zone and of the restart that never recovered in the simulation.
