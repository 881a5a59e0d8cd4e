# B96: A table on starved nodes gets no replicas

**Found by** `test_a_small_table_lies_on_sixteen_nodes_until_its_load_calls_for_replicas` in `tests/test_placement.py`. With six coordinators, it timed out in two full runs of the tests. It passes on a quiet machine.

**Likely cause,** by reading. A coordinator turns to a group of replicas once the CPU time of its calls suggests that a quarter of the home's cores are busy. Nodes that wait for their host's cores never use that much, however slow they are.

**Open.** The load could also count the time that calls wait. That would spread tables sooner everywhere, so it needs the benchmark of a thousand nodes.
The case with six coordinators may time out meanwhile. The case with one, which needs less load, must pass.
