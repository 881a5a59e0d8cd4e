# H67: a node without the catalog held up a cluster that was starting (fixed)

**Found by** `test_a_node_that_starts_without_the_catalog_holds_no_query_up`, in about one run of twelve.

**How it showed.** Heavy queries timed out for as long as one node of four could not reach the catalog.

**Cause,** by reading. While most nodes are joining, one that has no table open calls itself cold, and tells its peers that its copies are coming. They waited for those and so never ceased to be joining. Coordinators kept making the stuck node answer, which took half a second to fail each time.

**Fix.** Once a peer has waited in vain for it to open a table, a node that has not listed the tables refuses calls at once and promises no copies.

**Test.** The same test. It meets the case only if the node is killed before the others have their shares.
