# B103: nodes that start together copy too little from their peers (open)

**Found by** `test_the_index_leaves_the_store_once_and_a_lost_zone_leaves_a_copy_of_it`, in two of two full runs of the tests before release 0.5.0. Six new nodes never took 70% of the index from each other.

**Cause.** It has not been traced. The test passed at 9f532967, so the likely causes are the later changes to copying and to its threads: 910455cf, 67e3b4f3 and e1e45773.

**Test.** That test may time out while this is open. It then does not reach its check of a lost zone.
It also failed on a quiet machine with an optimised binary, so load is not the cause.
