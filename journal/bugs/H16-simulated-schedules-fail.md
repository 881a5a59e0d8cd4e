# H16: simulated serving schedules miss their bounds (partly open)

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

## What is left

All 10,000 were run again, and 9,993 pass. The six above are among those. So the long run fails as often as before, but on other seeds. The worst share that fails in 3 s fell from 65% to 52%.

| Seed | Miss | Cause |
|---|---|---|
| 513, 4166, 4249, 6699 | A p99 of 421, 449, 403 and 407 ms after recovery | Not traced |
| 3028 | 28 failed queries, and a p99 of 1.7 s | The disks hold 1.7 shares, and neither owner copied a new segment before its version was served |
| 6147 | 52% failed in the worst 3 s | One of four nodes is slow and has lost half of its disk. Not traced |
| 5869 | 21 nodes read one segment | Not traced. 110 of 576 nodes are in trouble |

Seeds 629 and 1188 pass now, but only because any change of policy changes what follows in the random stream. Their misses came long after the faults, and look like bursts of costly queries on nodes at 80% of their peak, and the four new misses of the p99 are probably the same.
Four changes to admission were tried against that, on 200 schedules: a floor at the resting window in two forms, narrowing only when the mean queue is long, and a double window while uncongested. None moved the tail clearly, so none was kept.

**Tests.** `most_queries_are_answered_while_both_owners_of_a_segment_are_away` in `crates/serving/tests/simulation`, and `the_p99_after_recovery_is_within_its_bound`, which is expected to panic.
