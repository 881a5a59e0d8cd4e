# H401: Placement panicked when a lost node was heard of again while it left

**Found by** a history under faults, in one of eight runs. It came with commit 729262f9, and no release has it.

**Cause.** After a loss, a part keeps those of its earlier owners that are still members. A node that the others had taken for lost, and that then told them that it was leaving, was a member again and so became an owner. But the loads know only the nodes that stay, and its index lay beyond them. The query or chore that had asked for the placement panicked.

**Fix.** A node that is leaving is no surviving owner.

**Twins.** `after_any_history_of_members_each_part_has_two_owners_that_stay` lets nodes join, serve, leave and vanish in 2,000 random orders, and found no other.

**Test.** `a_lost_node_that_is_heard_of_again_while_it_leaves_owns_nothing`, which had the same panic.
