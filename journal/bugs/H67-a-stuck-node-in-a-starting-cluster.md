# H67: a node without the catalog held up a cluster that was starting (fixed)

**Found by** `test_a_node_that_starts_without_the_catalog_holds_no_query_up`, in about one run of twelve.

**How it showed.** Heavy queries timed out for as long as one node of four could not reach the catalog.

**Cause,** by reading. While most nodes are joining, one that has no table open calls itself cold, and tells its peers that its copies are coming. They waited for those and so never ceased to be joining. Where exactly the queries waited was not traced.

**Fix.** A node that has not listed the tables two seconds after its start refuses calls at once, and promises no copies.
The first try waited for a peer's call to fail instead. That could take ten seconds, and one run of 28 still failed.

**Test.** The same test. It meets the case only if the node is killed before the others have their shares.
