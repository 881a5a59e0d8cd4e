# Steering admission by work, and two designs that are not in

## The problem

Admission counted every query alike, and judged queues by the mean call. So cheap look-ups outvoted the queries that filled the cores ([H622](bugs/H622-cheap-queries-stop-refusals.md)), and one swamped node among many hardly showed.
A line that had stood was also always full, which made refusals late ([H370](bugs/H370-slow-refusals.md)).

Three changes were built. The figures are means of four streams of the serving simulation, with an early form of three copies, unless they say otherwise.

## Counting by work

A query steers the window by its share of the lane's CPU time, and never by more than an eighth. This is in.
It changed nothing in the simulation beyond chance, whose queries all pass through one queue. Letting a query count for up to a quarter gained nothing.

`greedy_clients_split_by_cost_what_a_modest_one_leaves` bounded a modest client's slowest answer at 250 ms on one seed, and that became 253. Of 24 seeds, six missed the bound before the change and three do now.
The test now runs all 24, allows four such misses, and holds its other bounds on each.

## Short lines

`experiments/short-lines.patch` serves the light line in order of arrival. A client that overruns a stuck line keeps only its newest quarter of a short one, until as many of its queries have ended with none waiting as were refused. A modest client keeps its long line.

| At 2.5 times the usual load | 4 nodes | 12 nodes | 40 nodes |
|---|---|---|---|
| Answers a second within 400 ms, before | 256 | 564 | 775 |
| With short lines | 275 | 635 | 978 |
| Median and p99 of a refusal, ms, before | 181, 514 | 232, 719 | 542, 1,163 |
| With short lines | 24, 187 | 32, 437 | 71, 900 |

The late refusals that remain are from the first seconds, while the line must stand before it refuses anything. Forgetting a client's excess four times as soon lost most of the gain, since its line then kept growing back.

**Why it is not in.** Any change of admission gives a schedule another random stream, and two fault tests then failed. Both miss about as often without it.

| Test | Misses without short lines | With them |
|---|---|---|
| `small_disks_keep_the_only_copy_of_a_segment`, seed 6147 | 12 of 100 streams | 11 |
| `with_two_copies_refusals_end_once_the_lost_owner_is_replaced` | 6 of 8 seeds | 7 |

In the second, a fifth of the queries are refused again from 3 s after the lost zone has returned, until the run ends. So only one node seems to answer for the busy segment then, which was not traced. Cure those two, and apply the patch.

## The slowest node

The longest call's wait [failed before](admission-on-many-nodes.md), since a query on many nodes nearly always meets a stall. So in `experiments/standing-queue.patch` each node tells in its replies how long a queue has stood on it for 300 ms.
A query's queue is then at least an eighth of the longest of those. Stalls did not trigger it. It needs the patch above.

Six of 32 nodes are ten times slower, so that some parts have no quick holder, at 800 queries a second:

| A standing queue counts for | Answered a second | Within 1 s | Within 400 ms | p99, s |
|---|---|---|---|---|
| Nothing | 713 | 163 | 29 | 3.9 |
| A sixteenth | 622 | 283 | 106 | 2.1 |
| An eighth | 552 | 527 | 175 | 1.3 |

**Why it is not in.** It trades answers for promptness, and meets the target in neither way. It also refuses queries during faults that pass: after a restart of all nodes, failures lasted up to 2 s longer, and 2 of 24 streams of seed 9052 broke their bound, where none had.
With a zone lost and two slow last owners at three quarters of the peak, 250 to 570 queries failed in place of 29, for a p99 of 510 ms in place of 580.

The window is one for all of a node's queries, so it also holds back those that do not need the slow node. A next try should refuse only the queries whose route has no other holder, before their first call. A copy in each zone makes that case rare.
