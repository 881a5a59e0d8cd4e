# H65: no catching up after a start without the catalog

**Found by** `test_a_node_that_starts_without_the_catalog_holds_no_query_up`, in one of three runs. It is open.

**How it showed.** The test's wait for all nodes to catch up ended after 300 s.

**Cause.** It is not known. The nodes' turns at the catalog are the newest change on that path.
