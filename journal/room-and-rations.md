# A lost zone on full disks, and cold queries on a slow store

## The problem

After [the handovers](handovers.md), a lost zone was slow for 6 or 7 s, and a restart failed queries for 11 s where the target is 9.7. In the simulation, a restart whose copy takes 20 s never recovered.
Halving the nodes had 5 slow seconds, but that was the development build: an optimised one had none at 200 queries a second.

## The lost zone

Counts for each second showed 20 declined calls and 350 reads of the index until the members were dropped, and no copy under way. One segment's second owner had no room for it, and every query made that node read the store.
Each disk of 165 MB also held the whole directory of cells, of 42 MB, of which searches read 15 once it is mounted. That left no room for the narrow columns either, so row fetches read ten times the bytes, and a query took nearly twice the CPU time.

| Option | Verdict |
|---|---|
| Second copies without the second layer | Not built. A cell's layers lie side by side, and a node would need a third state between warm and cold |
| Choose second owners so that any zone's loss is spread evenly | Not built. It moves more at each change, and does not know what else fills a disk |
| Fewer copies of the directory | Not built. It takes a third of a query's work, which would fall on a few nodes |
| Only the first copy's owners keep a shard whole | Chosen. The others keep what searches read, are asked only while warm, and give way to segments |
| A cold node tells that it has no room | Chosen. The next node on the route that has room makes the copy |

## The restart on real nodes

The store's counts showed the directory leaving it nine times. Mounting a shard read its codes and marks from the store on every node, beside the copy that waited for a peer. It now waits for that copy.
That first made it worse, with 27 times. Each commit makes a new stripe, and all its shards then counted as new and so waited for nobody. A version now waits only for the objects that it adds.
Queries that found the stripe cold then mounted it themselves, again after each cancellation, and further owners without room mounted it for nothing.

## The restart in the simulation

A cold query reads 96 MB there, so 240 a second ask for a hundred times what the store gives. The copies stood in the same queue. Real nodes bounded queries' reads to 128 MB each, but twelve of those are ten seconds of a slow store, and a read is given up after three.
A weight for the start of a whole cluster hid that, and let a node read only four ranges at once even from a quick store.

Queries now earn their reads from the copies that they wait for, byte for byte, and a sixteenth of that while all nodes start. It needs no estimate of the store's speed. A window that follows the store's delay was considered, but a store that is far away would look full.
With that alone the restart passed. A new schedule then lost a zone beside such a store, on disks of 1.9 shares.

| Policy | Schedules that still failed queries after 20 s |
|---|---|
| The ration | 2 of 8, and one never recovered |
| That, and a node tells that it has no room | 3 of 16, and one never recovered |
| That, routing learns that the store is late, and the model bounds reads as real nodes do | 0 of 24. With other random streams, one failed for 21 s |

The trace showed a loop. Calls piled up behind a copy, and filled the cores when it ended. Warm owners then seemed slower than the 250 ms that a cold node was taken to need, so up to five nodes read and copied each segment.
That schedule was written with a bound of 20 s, had that of the restart, 30 s, for a while, and has 20 again. Without the ration it does not pass.

## A version that comes while nodes leave

Other random streams then gave three schedules of events a slow second. In each, the owners of a new segment changed while its version waited for them. The route forgot the nodes that had copied it, since only served segments had former owners, and the version went ahead cold.
A new segment now also has the owners from before nodes began to join and leave. One of them copies it, and the version waits for that one too. Letting only a copy that had begun go on was tried first, but it missed nodes that hear of a change at different times.

## Figures

These are single runs of `bench/events.py`, on 32 cores that others kept at a load of 35 to 135. So the counts mean more than the times. The builds are optimised without LTO, unless a line says otherwise.

| Event | Code | Result |
|---|---|---|
| A zone is killed, at 100 q/s | Before | Six of the first seven seconds are slow. A query then reads 1.0 MB of rows |
| At 200 q/s | Room and smaller stripes | The first second is slow, and the thirteenth. A query reads 0.3 MB |
| At 250 q/s | Nearly all changes | Only the first second is slow, until the members are dropped in the seventh. Then 64 queries are refused in 8 s, while the nodes use 3 to 5.7 cores |
| At 130 q/s | All changes, in a development build | None fails. Only the second in which the kill falls is slow, with 419 ms |
| A zone is paused, at 130 q/s | Nearly all changes | None fails, and 7 of 12 seconds are slow. Two other events ran beside it, and they were not traced |
| All restart, at 130 q/s | Before | Failures for 12 s, and 1,496 MB of the index are read |
| | All but the last cause above | 13 s and 1,592 MB |
| | All changes, in a development build | 9 s and 1,206 MB |

## Has the simulation become easier?

A model that had written none of it compared the simulation with that of 8ee7dcd. The 10,000 schedules, their load and the judge's bounds are unchanged. The model was easier in four ways, which [a later check](fault-testing.md#the-tests-that-changed-after-release-040) undid.

- A copy from a peer costs the sender no CPU time and no bandwidth, and arrives even if the sender dies. Such copies used to queue at the store.
- A node whose cores are swamped always seems to have just fallen silent. So the rule that takes it for absent after 250 ms never meets an overload.
- Copies that yield are not held to their turns at the store, as real ones are.
- Seed 9845 stopped failing only because its random stream changed.

It is harder in that copies are paced by their bytes. That broke old schedules, which had not been run again: see [H16](bugs/H16-simulated-schedules-fail.md).
The schedules of events are mild. Their disks hold no directory and no columns, which is why the lost zone passed there and not on real nodes. And twelve nodes answer 1.3 to 1.6 times the model's peak, so half of it is only a third of what they can do.

## What is left

- When a lost zone's members are dropped, segments move among the survivors, which then decline, copy and fetch columns again. Near their limit that overloads them. A segment should stay with the node that already answers for it.
- With five seeds, one of twenty schedules that replace every node still has a slow second. It was not traced.
- Narrow columns go before second copies, so at the reference caches some segments have one copy. After a loss those are cold until they are copied, which takes longer for large segments.
- Every owner of a stripe reads a new level from the store, since the version waits for it.
- A node that starts needs a proof that its version is fresh, and the indexer that gives it shares the slow store.
