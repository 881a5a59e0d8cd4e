# B180: A set with a long request cannot be saved on Hive

**Found by** a model tester, at 4bd9173f.

**How it showed.** `to_iceberg` failed on Hive for a set that was mined by a vector of 2,048 dimensions.

**Cause.** PyIceberg copies each property of a table into the metastore, and `mined.request` outgrew its column. It does the same on Glue.

**Fix.** On those two catalogs, a value that is too long for their field stands only in the snapshot's summary, which always had it too.

**Test.** `tests/catalogs/test_saved_sets.py`. Glue's limit is from its documentation, and is not tested.

The same tester saw the recipe `near_duplicates` raise `IndexError` just after `index create --wait`, while the node had no version yet. The recipe now searches first, which waits for one. That has no script and no test.
