# What the survivors of a lost zone do to themselves

**Part of the code that this entry describes has been deleted.** Since [taking turns](taking-turns.md), both owners are warm, and a lost node's parts are copied in idle time.

## The problem

[At 250 queries a second](room-and-rations.md), a killed zone got 64 queries refused, and a paused one left 7 of 12 seconds slow.
Counts for each second, and each node's plans, showed that the survivors spent much of their time on work of their own making.

| What was seen | Cause | Change |
|---|---|---|
| Segments moved once the members were dropped. At a billion rows, 69 of 580 would get another first owner than the node that answers | A bound on each node's load makes every owner depend on all members | The owners that outlive a loss stay |
| On busy cores, 300 calls a second were declined, which is more than one a query | A round that avoided a queue tried nodes that had never had the segment | It tries those only if the owners are cold, away or unsteady |
| Row fetches read four to ten times the bytes for good, although the plan had room for the narrow columns | Columns that had lost their room and been evicted still counted as copied | They are looked for again |
| A paused zone had 13 segments copied in its first second | Each node that shared a segment's cold calls copied it at once | The later a node is on the route, the longer the calls must have lasted |
| The directory's work fell on the first copy of each stripe, by reading | A paused node has no queue, so coordinators chose it and then fell back | Silent nodes are not chosen |

## Owners that stay

| Option | Verdict |
|---|---|
| Lost nodes keep their seats | Not built. Nodes that start later must agree on them |
| Place each zone by itself | Not built. It cannot balance three segments a node, and does nothing for a loss without zones |
| Owners never change unless they must | Not built. Nodes that skip a version would disagree for good |
| The owners from before a loss stay, until a node joins or begins to leave | Chosen. All survivors knew them, so the order of the drops does not matter, and a newcomer ends the exception |

The price is balance. At a billion rows the fullest survivor answers for 1.2 times the mean.

## In the simulation

Each line includes those above it. The zone's schedules are those of `events.rs`, with four random streams each. The hard ones are 16 of the 10,000 that had failed at some time, with four streams, or six in the last three lines.

| Policy | Failed queries in 48 runs of a lost zone | Slow store: runs that fail after 20 s | Hard schedules: queries failed in a run | Runs over a bound |
|---|---|---|---|---|
| Before | 161 | 6 of 16 | 498 | 5 of 64 |
| Owners stay, and fewer nodes are tried | 1,492 | 4 of 16 | 526 | 6 of 64 |
| A busy node [sends no copies](bugs/H68-copies-overload-their-senders.md) | 0 | 2 of 16 | 412 | 3 of 64 |
| A line refuses only once it has stood for four windows | 0 | 2 of 16 | 412 | 0 of 64 |
| Spare copies wait for a busy peer, and nodes that all start are ready with their first copies | 0 | 3 of 16 | 406 | 4 of 64 |
| Beside a late store, silence must last before it counts. Joining nodes always copy at the double pace | Not run | 2 of 24 | 398 to 403 | 4 to 6 of 96 |
| Later nodes wait longer before they copy | 0 | 1 of 24 | 391 | 5 of 96 |
| What queries miss is never copied from a peer | Not run | 0 of 24 | 353 | 1 of 96 |

The second line was the surprise: the fix that had been planned made the model worse by itself. Those failures came when the zone returned, and its copies took the CPU time of the fullest survivors.
Letting a reply replace a node's expected delay, without smoothing, raised the failures of the hard schedules from 391 to 475, and was dropped.

A line that takes in bursts has a price. In a sudden overload to twice the peak, the model's first seconds have a p99 of up to 2.6 s.

## A backlog

The planner now publishes the served version again every 3 s, with the finished segments of the next one as coming, once those exceed 128 MiB. Nodes copy them as they do an announced merge.
Sending the list with the indexers' progress would have needed no publication, but every node would have got it with each observation.

These are single runs of `bench/outages.py --event indexers` on three nodes, on a shared machine. Only the second and third ran side by side.

| Backlog | The machine's load | Code | Refusals end after | Failures since |
|---|---|---|---|---|
| 18M rows, on two cores that others used too | 240 | Segments are announced | 42 s | 50, and every later second is slow |
| 9M rows, on any cores | 70 to 110 | Before | 32 s | 6 |
| | | Segments are announced | 19 s | 1 |
| | 40 to 70 | Their lists of files too, in a development build | 19 s | 0 |

The timeouts that were left waited in the row fetch. A segment got its list of files only once all were built, so nodes could not fetch page maps and narrow columns ahead.
Even with the lists, the first four seconds have a p99 of 2 to 5 s, which was not traced.

## On real nodes

One zone of twelve nodes was paused at 250 queries a second, with the first, second, third and fifth changes of the first table, and with cores to spare. No query failed.
The first three seconds had a p99 of 526 to 882 ms, while segments without a second copy were cold, and the sixth had 424.

[At half of the peak](figures-of-0.5.0.md#nodes-that-fail-join-and-leave), nearly every event overloads the nodes, and refusals last for 20 s after a zone has resumed. That was not traced, and the earlier code was not run beside it.
Ingest adds about a third to a query's CPU time, and the events ran side by side, so that load may be near the real peak. An overload may also feed itself: on busy cores, the earlier code's row fetches read up to ten times the bytes, probably on second owners without narrow columns.
A run at 250 queries a second, on a machine with a load of over 100, refused queries before any event, and so shows nothing.

## What is left

- A growing table moves segments in steps. In a model of a billion rows with 200,000 more a second, about 52 copies of 400 MB move every 170 s, which is twice the new bytes.
- With other random streams, 2 of 24 restarts on a store that takes 6 s for a copy failed queries for over 9 s, before the last change to the line.
