# H109: a deleted bucket stopped what did not need it

**Found by** a model tester.

**How it showed.** Under an access policy, one unindexed table in a deleted bucket gave another team's table 503 for good. `index drop` failed for a table whose earlier bucket was gone, and the table then gave 503 and not 404.

**Cause.** The fix of H87 made `NoSuchBucket` a failure that may pass. Discovery and the search for registries look at places that may be dead for good, and waited for them.

**Fix.** Those two treat a missing bucket as they treat a 403 (`Error::is_out_of_reach`). Everywhere else it stays a failure of the store, also for the registry that a table's stamp leads to, or without a stamp for its own. So it still makes no file count as lost.

**Cost.** A moved table without a stamp has no index while the bucket of that index is missing, as after a 403.
A command that must rule out a copy of the table, as after a rename, still refuses while the catalog lists a table that it cannot load.

**Tests.** The first two of `tests/test_deleted_bucket.py` fail without the fix. Discovery also passes over a missing bucket when it reads the markers of earlier locations, and no test fails without that part.
