# H451: a commit went ahead cold while a cluster shrank to its home

**Found by** the serving simulation, when the fix of [H450](H450-slow-hosts-breed-third-copies.md) gave each seed another run. Two of 200 seeds had a slow second both before and after that fix, but not the same two.

**How it showed.** Twelve of 24 nodes were told to stop just as a commit came. Nobody copied its new segment, so queries read it from the store for a second.

**Cause.** Until all have heard of a change, a new part also goes to a node that would have owned it before. To find that node, the earlier home was rebuilt with the width of the present one, or with all nodes if there were no groups now. It had been 16 nodes, and was taken for 24.
So the nodes that had heard named the wrong former owners, and those that had not named owners that had.

**Fix.** The earlier width follows from the earlier members and the index's bytes, as it did then.

The other seed has a slow second while the nodes are doubled. That was not traced.

**Tests.** `the_home_from_before_most_nodes_began_to_leave_is_the_one_that_the_table_had` in `crates/serving/src/spread.rs`, and seed 20 of `the_nodes_are_doubled_and_halved_without_one_with_every_seed`.
