# H627: growth moves old segments (open)

**Found by** a model tester, in release 0.6.0.

**How it shows.** Deleting over half of the rows, or more than doubling them in one commit, moves up to a tenth of the old index between nodes.

**Cause.** The [slots](../slots.md) are then made anew, so that empty ones leave no node short and later ones do not make a change of the members dearer. Their names stay, but the bound on a node's load changes, and that gives the last slots other owners.

**Why it is open.** Keeping the old slots would only trade this for uneven disks after a deletion, and for [H540](H540-a-change-of-members-moves-more-of-a-grown-table.md) after growth. Both need owners that are stored and not computed, and the planner does not know the members. No fix was tried.

**Test.** `h627_deleting_most_of_a_table_moves_none_of_the_rest` in `crates/query/src/mount/parts/tests.rs` is expected to fail.
