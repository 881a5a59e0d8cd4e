# H59: a large cluster keeps a stalled catalog down (fixed)

**Found by** a model that read the code against the services' documents, and shown with a stand-in that served 8 requests a second in order. After one stall of 20 s, a hundred nodes sent 9 a second, and all queries were refused until the run ended.

**Cause.** Once the watchers were 5 s behind, every node loaded the table itself, again and again. So did every node with a query for a named snapshot, and every starting node listed the catalog.

**Fix.** The nodes [take turns](../outages-and-idle-tables.md#the-catalogs-load).

**Test.** `tests/test_catalog_load.py`.
