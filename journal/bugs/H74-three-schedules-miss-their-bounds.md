# H74: three simulated clusters refuse too much or recover late (open)

**Found by** the serving simulation's 10,000 schedules, before release 0.5.0. It has not been shown on real processes.

**How it shows.** Seed 4461 has four nodes at 80% of their peak, whose disks hold 1.7 copies of the index where 2.5 are advised. A death, a slowdown and a loss of the store overlap. In the eleventh second after the last fault, six queries still fail, and the p99 after recovery is 469 ms.
Seed 9052 has twelve nodes with such disks, some of which shrink further. In the worst 3 s, 51% of the queries fail, where half may.
Seed 8169 has 226 nodes with ample disks. After an overload, a line takes 12 s to empty, so the p99 after recovery is 631 ms. By the record of release 0.4.0, all three seeds passed then.

**Cause.** None has been traced. In the first, the nodes' lines stay full for six seconds after the dead node has returned empty, and queries read a whole index's worth from the store. So that node probably gets its share too slowly, as in seed 8858 of [H16](H16-simulated-schedules-fail.md#after-the-handovers).

**They are chances, and not seeds.** Any change of a policy gives a schedule another random stream. Of 100 streams, the cluster and faults of seed 4461 missed a bound in 2, those of 9052 in 5, and those of 181 in 14.
The last two have disks that shrink without the node's knowledge, and then lose planned copies. Seed 4461 passes since the fix for [H82](H82-refusals-while-the-second-owner-idles.md), also with 200 other streams, but nothing was aimed at it.

After that fix, four of the 10,000 miss the p99 after recovery: seeds 1336, 4992, 8169 and 9331, with 648, 1,574, 709 and 456 ms. None misses another bound.
With 40 other streams each, 1336 and 9331 never missed and 4992 missed once, both before and after the fix. A run with only its first half was stopped after about 1,000 seeds, of which 181 had missed.

**Tests.** `most_queries_are_answered_while_small_disks_shrink`, in `crates/serving/tests/simulation`, tries many streams and is expected to fail. `a_small_cluster_with_small_disks_recovers_in_time` must pass.
