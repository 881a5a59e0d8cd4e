# H16: simulated serving schedules miss their bounds

**The limit that remains.** At 80% of the peak load, a burst of costly queries can lift the p99 over 400 ms for a few seconds, and have a few queries refused. About one simulated schedule in 5,000 does.

**Found by** the serving simulation, before release 0.3.0.

**How it showed.** Seeds 1987, 3678 and 4761 failed 51, 65 and 55% of the bystanders' queries for 3 s. Seeds 629 and 1188 had a p99 of 413 and 606 ms after recovery. In seed 9009, 24 nodes read one segment.

## Most queries failed while both owners of a segment were away

**Cause.** A third node's reads were paid from the budget for extra calls, at eight calls each, and so were the hedges of calls to a silent node. That budget is earned by new rounds. Once it was spent, the windows
filled with queries that waited for it, nothing was earned, and the cores stood idle. Also, a second owner planned at its first cold call, when the copy was not yet worth it, and then not again for up to 2 s.

**Fix.** A node that is away does no work, so neither a hedge from it nor a read in its stead is charged. A cold node plans again whenever its calls have lasted twice as long.

The table is of the 36 hardest schedules of this kind among the 10,000, each with three random streams.

| Policy | Share failed in the worst 3 s: mean, worst | Runs over the bound |
|---|---|---|
| Before | 0.25, 0.90 | 15 of 108 |
| Planning again | 0.24, 0.89 | 10 |
| That, and free hedges | 0.23, 0.80 | 8 |
| Planning again, and free reads for absent nodes | 0.17, 0.62 | 2 |
| All three, as they are now | 0.15, 0.47 | 0 |
| The first two, and every stand-in's read at two calls | 0.15, 0.47 | 0. Not chosen, since it weakens the defence against overload |

**Cost.** In those schedules queries read 16% more from the store.

## Seed 9009 was a fault of the model

A simulated query kept the routes that its node had when it came. So nodes that had been cut off read the store alone for as long as their lines lasted, after they had their peers back.
A real query finds its routes when it runs. The model now does the same, and the judge, the workload and the seeds are as they were.
A model that had not written that change checked it. A real query asks for its routes anew in every round, so the model, which does so once, is still the harsher.

## Seven more seeds

After those fixes 9,993 of 10,000 passed. Each of the other seven was traced, by logging plans, reads, queues and windows.

### A new segment had no room (3028)

**Cause.** A commit can also move the last few segments to other owners. A node then had to hold its old share, the new segment and one that moved to it. It kept the moved one, which it had used before, although that had a warm owner and the new one had none.

**Fix.** A segment that only moves has its own role until queries move too, below those that the node answers for. With 20 random streams, that schedule failed queries in 7 before and in none after.

### Spare copies crowded out only copies (6147)

**Cause.** Cold calls are spread, so three stand-ins copied the same segments. A few calls a second then kept each copy, and other segments stayed cold on every node.

**Fix.** A stand-in keeps what it is asked about most. The table is of 53 hard schedules of up to 16 nodes, each with three random streams, and of a prototype without the allowance of four calls for chance.

| Policy | Share failed in the worst 3 s: mean, worst | Queries failed in a run |
|---|---|---|
| Before | 0.171, 0.52 | 337 |
| The most asked about first, as it is now | 0.133, 0.35 | 259 |
| The earliest on the route first | 0.157, 0.62 | 310 |
| A stand-in copies only after a cold call for every 8 MB | 0.168, 0.41 | 325 |
| A second owner copies at once | 0.165, 0.44 | 331 |
| Cold stand-ins count as 100 ms slower | 0.182, 0.52 | 356 |
| Cold nodes count as half as slow | 0.158, 0.45 | 321 |

The model's shrinking disk is harsher than the real one, which tells the plan its true size and evicts nothing that is planned. It was left so.

### Nodes that had been cut off each read the store (5869)

**Cause.** Alone, such a node owned everything. Once back, it was a former owner on every route in its own view, ahead of the agreed stand-ins. When a segment's owners failed, each read and copied it itself.

**Fix.** A former owner is asked only while it is warm. That seed went from 21 readers to 10.

### A lull closed the window (652 and 685, which came up in the next run)

**Cause.** A congested window was cut to the number of queries that ran at that instant. If a burst was followed by a lull, it fell from 20 to 3, took a second to grow again, and refused queries beside idle cores.

**Fix.** It is cut to their recent peak. In 6,000 spans of 3 s without faults, on three or four nodes, those with a p99 over 300 ms fell from 14 to none.

## The p99 in bursts (3588, 4166, 6818, 7456)

Seeds 513, 4166, 4249 and 6699 were traced, and all but 4166 passed after those fixes. Their misses came long after the faults. A burst of costly queries fills the busiest nodes, and a query passes through three to five queues. The same happens with no fault at all.
The table is of 200 schedules of the directory's workload on three to six nodes, without faults, and counts overlapping spans of 3 s.

| Policy | Mean p99, ms | Spans over 400 ms, of 6,000 |
|---|---|---|
| As it was, with two sets of schedules | 238, 239 | 9, 25 |
| After the fixes above | 238 | 17 |
| Every query is admitted | 239 | 21 |
| A target queue of 15 or of 50 ms | 242, 239 | 60, 40 |
| A double window while uncongested | 240 | 33 |
| Routing's margin times 0.3 or 3 | 236, 251 | 24, 56 |
| Delays that fall faster, or rise slower | 240, 244 | 37, 32 |
| Calls of at most four segments | 234 | 36 |
| Routing knows every queue at every instant, with the margin times 1 or 0.2 | 232, 225 | 8, 4 |

On 20 schedules of 300 nodes or more, admitting everything or a least window of four moved the mean p99 by 2%, and not its tail. Hedging stragglers early was not tried there, and might help, since second owners are mostly idle.

None of those helped, and it was guessed that no policy could and that the judge should change. That was wrong: all of them left alone the order in which a node serves its calls.

**Cause.** Each round of a query went to the back of a node's queue. A backlog of 80 ms thus cost a query up to five times that, while queries that had only just come went before it.

**Fix.** The call of the oldest query goes first. The node and the model share that `RunQueue`, and a call carries its query's age. The judge, the workload and the seeds are as they were.
The table is of 300 schedules of the same kind from seed 20,000 on, without faults, which have 9,000 spans.

| Policy | Mean p99, ms | Spans over 300, 350 and 400 ms | Queries refused |
|---|---|---|---|
| Calls in the order of their arrival | 237 | 486, 93, 33 | 12 |
| That, and every query is admitted | 237 | 463, 118, 29 | 0 |
| That, and a coordinator ignores its own queue | 237 | 483, 104, 31 | 1 |
| That, and routing does not double a second owner's queue | 235 | 408, 106, 33 | 2 |
| The oldest query first, as it is now | 220 | 111, 9, 1 | 0 |
| That, and every query is admitted | 219 | 69, 4, 0 | 0 |

The four seeds went from 449, 468, 416 and 410 ms to 262, 293, 250 and 218.

**On a real node,** brief searches ran as their calls were read, so the queue stood in the sockets and in the runtime, where nothing can order it. They now take one turn for each core, and a query node has one more async thread, which reads calls meanwhile.
A turn is held only while a brief search computes. Longer computations have turns of their own, so no brief one waits for them. A fetch of rows takes no turn, whereas the model lets it wait, and so is the harsher.
Yielding to the runtime before each search would have saved the thread, but a task that has yielded cannot be stolen from a worker that then computes for long.

**Cost.** A thread, two locks for each search, and a few bytes in each call. Debug builds on three busy cores answered 160 and 134 q/s under overload before, and 164 and 165 after. That shows no harm, but the gain in the p99 was measured only in the model.

## What is left: seed 9845

All 10,000 were then run, and 9,999 pass. Seed 9845 has a p99 of 426 ms. The worst share that fails in 3 s is 0.42, a node holds at most 1,546 calls, and at most 18 nodes read one segment.

Five of its six slowest queries cost 7 to 18 times the mean, and did not wait in line. The other waited 196 ms there, beside idle cores, since a very costly query that ends in a lull cuts a window to twice the queries that run just then.
So a better scheduler could meet the bound. Cutting to twice their recent peak halved the long waits in line, and that seed passed with 296 ms. But seed 3588 then missed with 414 ms, and the tail of other seeds was no better, so it was not kept.
Any change of policy also changes a schedule's random stream, so only many seeds can tell. The table is of 600 schedules from seed 40,000 on, without faults, which have 18,000 spans.

| Policy | Spans over 300, 350 and 400 ms | Waits in line of over 50 ms |
|---|---|---|
| As it is now | 192, 18, 0 | 1,986 |
| A window is cut to twice the recent peak | 215, 25, 10 | 861 |
| That, and routing's margin times 1.5 | 174, 34, 12 | 1,038 |
| That cut, and a double window at rest | 197, 36, 7 | 437 |
| That cut, and a reply tells its node's backlog in CPU time, which routing takes unsmoothed | 122, 9, 0 | 912 |
| That cut, and routing knows every backlog at every instant | 80, 5, 0 | 635 |

The next thing to try is thus fresher news for routing. A real node does not know what its waiting calls will cost, so it would have to send their number times a mean. Sending only the wait of the next call gained nothing at 92% of the peak.

Seed 9845 passes since the changes for [handovers](../handovers.md). None of them aims at bursts, so that is probably its new random stream, and the 10,000 were not run again.

## After the handovers

The 10,000 take 195 CPU minutes, and the machine had no time for all. About 2,700 ran from seed 0 on, and a few hundred later ones. After the fixes for 8858, 1054 and 2255, 4,500 ran in the order of their nodes, from three to twelve, and only 2763 failed.
So most schedules of over twelve nodes have not been run since the handovers. [One later change](../room-and-rations.md#a-version-that-comes-while-nodes-leave) has met only the hundred that the tests run.

| Seeds | Miss | Cause | Fix |
|---|---|---|---|
| 8858 | 53 queries failed after recovery | One of three nodes had restarted. At the new pace its share took 12.5 s to copy, and the two others were overloaded meanwhile | A node that joins goes twice as fast, if it has two senders |
| 1054, 2728 | 5 and 4 did | The same, but the node had also lost the store. It had no jobs, and so counted as having its share | It stays a joining node |
| 2255 | 2 did | The same, but the node planned before it was a member in its own view, which no real node does | The model now waits for that |
| 2689 | The index was copied 5.6 times | The store was down, and the model dropped chunks that came from peers too | The model keeps them, as real nodes do |
| 2763 | A p99 of 486 ms, and two refusals | Nothing was cold, so it is taken for a burst on disks that hold few second copies | None. It passes with a later random stream |
| 9469 | 2 did | A call was hedged, part of the hedge was declined, and no quicker node was left. Then the call itself was declined while the rest of the hedge was open, so nobody was asked again | The round asks again. This fault was in earlier releases too |

Single seeds come and go with their random streams. On the cluster of seed 9845, without any fault, 6 of 100 simulated minutes have 3 s with a p99 over 400 ms, and the worst has 514.
That fell from 15 to 4 of 200 when rounds stopped trying nodes that had never had a segment, with the window cut to twice its recent peak in both. Taking each reply's delay unsmoothed gave 3 of 400, but failed a fifth more queries under faults, and was dropped.

**Tests.** In `crates/serving/tests/simulation`: `the_p99_is_within_its_bound_in_every_burst`, which is expected to fail, `no_query_fails_after_recovery`, `most_queries_are_answered_while_both_owners_of_a_segment_are_away`, `small_disks_keep_the_only_copy_of_a_segment`, `the_p99_is_within_its_bound_in_a_burst_of_costly_queries`, and `the_p99_after_recovery_is_within_its_bound`.
In `crates/query`: `while_searches_fill_the_cores_calls_are_read_and_the_oldest_query_goes_next`.
In `crates/serving/src`: two in `residency/plan.rs`, `nodes_that_were_cut_off_agree_on_who_reads_the_store_once_they_are_back` and `a_short_queue_before_a_lull_leaves_room_for_the_usual_load`.

## Further policies that gained nothing

These are simulated minutes on the cluster of seed 9845, without faults. With eight times the cores, a minute's worst p99 is still 274 ms on average, against 306. So most of it is the costly queries' own time, which only splitting a call among cores would cut.

| Policy | Minutes with 3 s over 400 ms |
|---|---|
| As it is | 11 of 400 |
| A node's expected delay falls three times as fast | 10 of 400 |
| That, and a window four times as wide until it is congested | 7 of 400 |
| Rounds leave a queue for a third of the margin | 14 of 200 |
| Calls of costly queries go first, or last | 7 and 26 of 200 |

## Why the rest is a limit

A query's cost is unknown until it has run, and a burst can bring more work than the spare cores do in 400 ms. Some query must then be late or refused. Among one client's queries, nothing tells the ordinary ones from the burst beforehand,
and among several clients each is owed only an equal share.

A model that had not written that proof checked it. It holds for every policy, but it does not show that the present policy misses as seldom as one could. The one known waste, a window that a costly query cuts in a lull, was removed above without a gain.
[Sharing a cluster](../../docs/load.md#waiting-and-refusals) states the limit, and `the_p99_is_within_its_bound_in_every_burst` still shows it.
