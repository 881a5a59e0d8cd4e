# B104: the catalog's three watchers do not return (open)

**Found by** `test_one_node_that_has_the_catalog_keeps_all_others_fresh`, in one of two full runs of the tests before release 0.5.0.
All nodes caught up during the fault and after it. But for 120 s the test then never saw exactly three nodes read the catalog, and its last look saw none.

**Cause.** It has not been traced. Commit 0de491a8 changed how former watchers hang up and how nodes take turns at the catalog.

**Test.** That test may time out while this is open.
It also failed on a quiet machine with an optimised binary, so load is not the cause.
