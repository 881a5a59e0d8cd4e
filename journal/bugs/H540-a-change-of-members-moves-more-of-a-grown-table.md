# H540: a change of members moves more of a table that has grown (open)

**Found by** [the study of slots](../slots.md), whose price it is. It was not seen on real machines.

**How it shows.** One of 32 nodes that leaves for good moves 10 shares of a billion rows that were indexed as they came, where it moved under 4. One of 100 moves 20 shares, where it moved 6. A table that was indexed at once and has grown by a third moves 6, where it moved 4.

**Cause.** Each later slot is placed under a tight bound, since it may be the last. One slot that changes owners then fills another node, and that displaces the next.

**Tried.** More leeway trades this for balance: three parts of it give 5.6 shares on 32 nodes, and a fullest disk of 1.13 in place of 1.09.

**A likely fix** has the planner found the slots anew when the members change, since a burst is then due anyway. It does not know the members yet.

**Test.** `a_node_that_leaves_moves_no_more_of_a_table_that_grew_from_nothing` in `crates/query/src/mount/parts/tests.rs` is expected to fail.
