# B104: the catalog's three watchers seemed not to return (a fault of the test)

**Some code or tests that this entry names have since been deleted or renamed.**

**Found by** `test_one_node_that_has_the_catalog_keeps_all_others_fresh`, which for 120 s never saw exactly three nodes read the catalog.

**Cause.** On that catalog a table that has not changed for 3 s is read only every 10 s. The test made one commit, so only its first look could see any readers. A stand-in goes on reading for 5 s after it was last asked, so that look often saw four.
Counts of each node's requests showed four readers for 5 s, then hardly a request, and just the three usual watchers at the next change.

**Fix.** The product is unchanged. Each look now makes its own commit, and still wants exactly the three usual watchers. The lenient mark is gone.
