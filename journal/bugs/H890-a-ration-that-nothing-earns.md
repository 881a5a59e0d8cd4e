# H890: a ration that nothing earns

**Found by** a model tester. Release 0.6.0 has it too.

**How it showed.** A cluster's first node was ready, and failed every vector query with 504 without end. Its disk had room for what searches read of a shard, but not for the whole shard.

**Cause.** While all nodes start, queries may read the store only [in proportion to the copies](../room-and-rations.md#the-restart-in-the-simulation). That held for as long as the plan lacked some copy.
Such a shard's copy ends by mounting it, which reads the rest as a query would. So the copy waited for a ration that only it could have earned, and all queries with it. Any first copy that kept failing would have done the same.

**Fix.** Reads are rationed only while some copy is under way, since each of its chunks earns. The simulation has the same rule.

**Cost.** A starting node whose copies all wait for a peer's no longer holds its queries back.

**Test.** `test_a_first_node_whose_disk_holds_only_a_part_of_a_shard_answers` in `tests/test_placement.py`.
