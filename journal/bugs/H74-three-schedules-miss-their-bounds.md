# H74: three simulated clusters refuse too much or recover late (open)

**Found by** the serving simulation's 10,000 schedules, before release 0.5.0. It has not been shown on real processes.

**How it shows.** Seed 4461 has four nodes at 80% of their peak, whose disks hold 1.7 copies of the index where 2.5 are advised. A death, a slowdown and a loss of the store overlap. In the eleventh second after the last fault, six queries still fail, and the p99 after recovery is 469 ms.
Seed 9052 has twelve nodes with such disks, some of which shrink further. In the worst 3 s, 51% of the queries fail, where half may.
Seed 8169 has 226 nodes with ample disks. After an overload, a line takes 12 s to empty, so the p99 after recovery is 631 ms. By the record of release 0.4.0, all three seeds passed then.

**Cause.** In the first, the nodes' lines stay full for six seconds after the dead node has returned empty, and queries read a whole index's worth from the store. So that node probably gets its share too slowly, as in seed 8858 of [H16](H16-simulated-schedules-fail.md#after-the-handovers).

**They are chances, and not seeds.** Any change of a policy gives a schedule another random stream. Of 100 streams, the cluster and faults of seed 4461 missed a bound in 2, those of 9052 in 5, and those of 181 in 14.
The last two have disks that shrink without the node's knowledge, and then lose planned copies. Seed 4461 passes since the fix for [H82](H82-refusals-while-the-second-owner-idles.md), also with 200 other streams, but nothing was aimed at it.

After that fix, four of the 10,000 miss the p99 after recovery: seeds 1336, 4992, 8169 and 9331, with 648, 1,574, 709 and 456 ms. None misses another bound.
With 40 other streams each, 1336 and 9331 never missed and 4992 missed once, both before and after the fix. A run with only its first half was stopped after about 1,000 seeds, of which 181 had missed.

## Those four, traced

| Seeds | Cause | State |
|---|---|---|
| 1336, 4992 | One node's own backlog kept its window at two to five queries, and its line full, while the others emptied theirs. In 1336 it was the busiest node, and in 4992 one abandoned call held its core for 14 s | Fixed with [H120](H120-simulated-events-miss-their-bounds.md) |
| 9331 | Eight queries were under way when their version was replaced. The small disks at once gave its last segment's room to other copies, so those queries read the store, and took 450 to 635 ms | Open. A plan would have to keep a part while queries on an earlier version still ask for it |
| 8169 | When the overload ended, lines held 10 to 30 queries, which cost 0.2 s of CPU time each. The nodes that were traced then had full cores for 12 s | Open, and perhaps a limit |

To rule out chance, the fix was also switched on only when the last fault had ended, which keeps the random stream until then. The p99 of 1336 fell from 648 to 217 ms, and that of 4992 from 1,574 to 136 ms.
In 243 other schedules of up to 16 nodes, the seconds with a failure or a p99 over 500 ms after the last fault fell from 0.79 to 0.45 on average, with the fixes for H83, H120 and H121 together.

**Why 8169 may be a limit.** Nobody else has checked this yet. A line refuses nothing until it holds 16 queries, so that a few threads that take turns never fail, and a node cannot tell those from an overload.
Where 16 queries are over 2.5 s of a node's work, the line thus holds as much as half of the deadline allows, which is 2.5 s of arrivals or more. At 80% of the peak, the spare fifth needs at least 2.5 times 0.8 / 0.2, or 10 s, for that.
Only refusing queries that could be answered in time would shorten it.

Seed 9052 still misses with some streams, and has not been traced.

After these fixes, nine of the 10,000 miss a bound, where four did before. All now recover in time, with no failure and a p99 of at most 362 ms. All nine have disks below the advised 2.5 copies, and none has been traced.

| Seeds | What they miss |
|---|---|
| 2708, 4224, 4916, 5763, 6421, 6614, 7721 | In an overload beside another fault, one node holds 2,153 to 3,487 calls, where it may hold 2,000. No seed missed this before, so one of these fixes probably costs it |
| 5347 | In the worst 3 s, 59% of the queries fail |
| 7399 | After 84 of 1,000 nodes die, 40 nodes read one segment, where 19 may. This has no test |

**Tests.** In `crates/serving/tests/simulation`, `most_queries_are_answered_while_small_disks_shrink` tries many streams and is expected to fail. So are `no_node_holds_too_many_calls_while_a_small_disk_shrinks` and `the_p99_after_recovery_is_within_its_bound_on_small_disks`.
The first of those has the cluster of seed 2708, which also misses with 11 of 60 other streams, by up to 3,368 calls. The second has that of 9331, which now passes with its own stream and misses with 6 of 1,000 others. Those were not traced.
Seed 8169 has no such test. It now keeps its bounds, also with 21 other streams, though its p99 stays over 400 ms for 9 s after the overload.
`a_small_cluster_with_small_disks_recovers_in_time` and `no_node_is_left_with_a_line_long_after_the_others` must pass. Both seeds of the latter failed without the fix.

A model that checked this entry does not accept seed 8169 as a limit, since its arithmetic rests on a chosen floor of 16 queries.

## Both owners are ten times slower (fixed)

Once the owners [took turns](../taking-turns.md), three of the first 1,000 schedules missed: seeds 442, 448 and 714. Those were no chances, since 31 of 36 other streams missed too.
In each, both owners of a few segments are ten times slower or away, and half of all queries need one of those segments. No third node was asked, and none was allowed to read the store, however long a living owner's queue was.

An owner whose queue is longer than a cold call now counts for neither rule. A mere overload does not reach that, since admission keeps queues a tenth as long. Each figure sums twelve streams of each seed.

| Option | Failed queries | Worst share in 3 s |
|---|---|---|
| Before | 52,486 | 0.83 |
| A third node is asked, and copies in idle time | 33,586 | 0.78 |
| It may also read the store. Chosen | 6,912 | 0.19 |
| The same from a queue of 100 ms, which needs another constant | 4,569 | 0.16 |

All of the first 1,000 schedules now pass, with a worst share of 0.32. The other 9,000 were not run, and nor were real processes with two slow owners.
`most_queries_are_answered_while_both_owners_of_a_segment_are_ten_times_slower` and a unit test of the router hold this.

Before this, the cluster of seed 9331 missed in one of 1,124 streams, with a p99 of 404 ms, and a test expected that. Just after this fix none of 4,000 streams missed, so that test was deleted, although nothing had been aimed at its cause.
It was later brought back as one that must pass, and failed: of the streams 1,260 to 2,999, stream 1,976 misses, with 430 ms. That miss was not traced. It came after further changes of the policies, which give each seed other streams: a build from before them had found none when it was stopped after eight minutes. So `the_same_holds_with_every_stream` is again expected to fail. It begins with that stream, since all of them take nine minutes of CPU time.

## After admission by work

That change gave each seed other streams again. A search of 13 CPU minutes, or some 3,000 streams, then found none in which seed 9331 misses. Nothing was aimed at its cause, so it may still miss more rarely.
`the_same_holds_with_every_stream` could so no longer be expected to fail. In its place `most_queries_are_answered_while_a_node_is_slow_and_a_small_disk_shrinks` is, whose seed 6147 missed in 12 of 100 streams before the change. Fifty streams of 9331 must still pass.

## After the rewrite of routing

With the rules of [one copy in each zone](../one-copy-a-zone.md), the clusters of seeds 9052 and 2708 passed 200 streams each, and their tests must now pass. That of 9331 still misses with some streams.
No third node reads the store for living owners any more. So where both owners of a segment are ten times slower, two thirds of the queries are again refused, unless there is a third copy. Only the first 100 schedules were run.
