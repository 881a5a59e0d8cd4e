# H16: simulated serving schedules miss their bounds (open)

**Found by** the serving simulation, before release 0.3.0.

**How it shows.** Seeds 1987, 3678 and 4761 fail 51, 65 and 55% of the bystanders' queries for 3 s, with two or three nodes away and disks too small for second copies. Seeds 629 and 1188 have a p99 of 413 and 606 ms after recovery.
In seed 9009, 24 nodes read one segment. Seed 5779 now passes.

**Cause.** As far as it is known, it is in [the serving journal](../serving.md#ten-thousand-schedules-again). The seeds were run again, and no fix was tried.

**Tests.** `most_queries_are_answered_while_three_of_twelve_nodes_are_in_trouble` in `crates/serving/tests/simulation`, which is expected to panic.
