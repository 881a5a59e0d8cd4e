# H74: three simulated clusters refuse too much or recover late (open)

**Found by** the serving simulation's 10,000 schedules, before release 0.5.0. It has not been shown on real processes.

**How it shows.** Seed 4461 has four nodes at 80% of their peak, whose disks hold 1.7 copies of the index where 2.5 are advised. A death, a slowdown and a loss of the store overlap. In the eleventh second after the last fault, six queries still fail, and the p99 after recovery is 469 ms.
Seed 9052 has twelve nodes with such disks, some of which shrink further. In the worst 3 s, 51% of the queries fail, where half may.
Seed 8169 has 226 nodes with ample disks. After an overload, a line takes 12 s to empty, so the p99 after recovery is 631 ms. By the record of release 0.4.0, all three seeds passed then.

**Cause.** None has been traced. In the first, the nodes' lines stay full for six seconds after the dead node has returned empty, and queries read a whole index's worth from the store. So that node probably gets its share too slowly, as in seed 8858 of [H16](H16-simulated-schedules-fail.md#after-the-handovers).

**Tests.** `a_small_cluster_with_small_disks_recovers_in_time` and `most_queries_are_answered_while_small_disks_shrink`, in `crates/serving/tests/simulation`. Both are expected to fail. Seed 8169 takes 19 CPU seconds when optimised, so only the long run has it.
