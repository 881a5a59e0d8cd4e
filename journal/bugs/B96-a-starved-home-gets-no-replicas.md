# B96: A table on starved nodes got no replicas

**Found by** `test_a_small_table_lies_on_sixteen_nodes_until_its_load_calls_for_replicas` in `tests/test_placement.py`. With six coordinators, it timed out on busy machines.

**Causes.** A coordinator turned to a group of replicas once the CPU time of its calls suggested that a quarter of the home's cores were busy. Nodes that wait for their host's cores never use that much, however slow they are.
Each coordinator also kept to one group, so one whose place was in the home used no other, whatever its load.

**Fix.** A call's wait for a core counts as load, beyond the 2 ms that an idle node can report. A coordinator spreads its queries over as many groups as its own load needs.

**Tests.** That one, and `any_coordinator_that_has_all_the_load_uses_as_many_groups_as_that_needs` in `crates/serving/src/spread.rs`.
