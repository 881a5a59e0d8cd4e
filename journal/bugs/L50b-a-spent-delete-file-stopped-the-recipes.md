# L50b: the recipes still refused a table after the compaction that they asked for

**Part of the code that this entry describes has been deleted.** [No recipe rewrites a table](../recipes.md) any more.

**Found by** a model tester, after the first fixes to bfd5146d.

**How it showed.** After Spark's `rewrite_data_files` with `rewrite-all`, both recipes went on refusing a table that had had equality deletes. It was seen once, and had no script.

**Cause.** Spark gives the new files the sequence number of the snapshot that it read, and leaves a delete file of that number listed. The fix of L50 refused every such file, and PyIceberg cannot scan past one.

**Fix.** `check_deletes` refuses only a delete file that still applies: an equality delete that is newer than some data file, or a position delete that names a live one. The recipes' scans pass over the spent equality deletes.

**Cost.** A table with such delete files has its data manifests read for each check. Partitions are not compared, so the whole table must be compacted.

**Test.** `test_a_delete_file_that_outlives_a_compaction_is_no_obstacle` in `tests/client/test_recipes.py`.

**Replaced.** That code and its tests are gone, since the recipes no longer write to a table. See [the recipes](../recipes.md).
