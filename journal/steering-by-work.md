# Steering admission by work, short lines, and a design that is not in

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

The light line is served in order of arrival. A client that overruns a stuck line keeps only its newest quarter of a short one, until as many of its queries have ended with none waiting as were refused. A modest client keeps its long line.

| At 2.5 times the usual load | 4 nodes | 12 nodes | 40 nodes |
|---|---|---|---|
| Answers a second within 400 ms, before | 256 | 564 | 775 |
| With short lines | 275 | 635 | 978 |
| Median and p99 of a refusal, ms, before | 181, 514 | 232, 719 | 542, 1,163 |
| With short lines | 24, 187 | 32, 437 | 71, 900 |

The late refusals that remain are from the first seconds, while the line must stand before it refuses anything. Forgetting a client's excess four times as soon lost most of the gain, since its line then kept growing back.

### On real nodes

Two nodes of one core serve 700,000 rows while 4,000 arrive each second, on a busy machine. They get 1,240 queries a second for 18 s, by `bench/events.py --event overloaded --peak 620`.
The search for the peak gave 362. But at 724 the same nodes answered 596 to 679 a second in time, so 620 was taken as the peak.

| Build | Answers a second within 400 ms | Median and p99 of a refusal, ms |
|---|---|---|
| Before, one run | 303 | 241, 1,649 |
| Short lines, three runs | 597, 728 and 592 | 33, 312; 33, 372; 32, 504 |

At 724 a second, which is barely an overload, the old line answered 679 in time and refused 436 queries. Short lines answered 596 to 629 and refused 1,365 to 1,792.

### Three tests that passed by chance

Any change of admission gives a schedule another random stream, and three fault tests then failed.

| Test | What it showed | What was done |
|---|---|---|
| `with_two_copies_refusals_end_once_the_lost_owner_is_replaced` | A real bug, [H850](bugs/H850-a-former-owner-drops-a-busy-copy.md) | That is fixed, and the test has six seeds |
| `small_disks_keep_the_only_copy_of_a_segment`, seed 6147 | The share that fails in the worst 3 s is 0.1 to 0.7 by the stream, against a bound of 0.5. With the fix that the test was named for taken out, its own stream passed at 0.35 | A new test holds all other bounds on 100 streams, and the mean share under 0.4. It is 0.36. The bound for each stream remains an expected failure of H74 |
| `an_overload_copies_nothing_and_its_refusals_end_within_5_s` | It compared the bytes that two runs had copied, which differ by -1.4 to 0.7 segments with where each ends, against a bound of 0.5 | It compares each segment but the last commit's, and allows no byte more |

In seed 6147, the node whose disk has shrunk goes idle while another is full. The model's disk shrinks without telling the plan, which a real one does not.

## The slowest node

The longest call's wait [failed before](admission-on-many-nodes.md), since a query on many nodes nearly always meets a stall. So in `experiments/standing-queue.patch` each node tells in its replies how long a queue has stood on it for 300 ms.
A query's queue is then at least an eighth of the longest of those. Stalls did not trigger it.

Six of 32 nodes are ten times slower, so that some parts have no quick holder, at 800 queries a second:

| A standing queue counts for | Answered a second | Within 1 s | Within 400 ms | p99, s |
|---|---|---|---|---|
| Nothing | 713 | 163 | 29 | 3.9 |
| A sixteenth | 622 | 283 | 106 | 2.1 |
| An eighth | 552 | 527 | 175 | 1.3 |

**Why it is not in.** It trades answers for promptness, and meets the target in neither way. It also refuses queries during faults that pass: after a restart of all nodes, failures lasted up to 2 s longer, and 2 of 24 streams of seed 9052 broke their bound, where none had.
With a zone lost and two slow last owners at three quarters of the peak, 250 to 570 queries failed in place of 29, for a p99 of 510 ms in place of 580.

The window is one for all of a node's queries, so it also holds back those that do not need the slow node. A next try should refuse only the queries whose route has no other holder, before their first call. A copy in each zone makes that case rare.
