# H65: no catching up when one node alone reaches the catalog

**Found by** `test_one_node_that_has_the_catalog_keeps_all_others_fresh`, in one of three runs. It is open.

**How it showed.** The test's wait for all nodes to catch up ended after 300 s.

**Cause.** It is not known. The nodes' turns at the catalog are the newest change on that path.

The catalog's requests were timing out, and only the three watchers logged that. With six nodes every node is always on shift, so the shifts alone do not explain it.
