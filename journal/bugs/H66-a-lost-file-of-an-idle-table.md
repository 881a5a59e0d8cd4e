# H66: a query gives up on a lost file of an idle table too early (fixed)

**Found by** `test_a_query_that_no_pin_protects_waits_for_the_next_version`, on a machine so busy that its table had become idle.

**How it showed.** After a compaction and an immediate expiry, with no pin and no running indexer, a query got `store_unavailable` after 3 s. It should have waited for the next version.

**Cause.** A query waits only if the node knows that the table has moved on. A REST catalog is asked about an idle table only every 10 s.

**Fix.** A query that meets a lost file has the table read at once.

**Test.** The same test, which now also lets the table become idle first.
