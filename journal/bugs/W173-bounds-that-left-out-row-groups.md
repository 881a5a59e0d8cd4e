# W173: `to_iceberg` recorded bounds that left out whole row groups

**Part of the code that this entry describes has been deleted.** [No recipe rewrites a table](../recipes.md) any more.

**Found by** a model tester, after the first fixes to bfd5146d.

**How it showed.** In a saved set of over 128 MiB with one text of over 4 kB, a filter of PyIceberg's found none of its 19 rows.

**Cause.** PyArrow writes no bounds for a row group whose least or greatest value is that long, and PyIceberg takes the other groups' bounds for the file's. The recipes had the same fault in files of several row groups.

**Fix.** `true_statistics` gives a column bounds only if every row group with values has them. `to_iceberg` and the recipes both use it.

**Cost.** Engines cannot skip such a file by that column. A saved table no longer gets a name mapping, which its files never needed.

**Test.** `test_a_saved_set_has_no_bounds_that_leave_out_rows` in `tests/client/test_mining.py`, and `test_a_rewrite_records_no_bounds_that_leave_out_rows` in `tests/client/test_recipes.py`.

**Replaced.** The recipes no longer write to a table, so only the part about `to_iceberg` describes today's code. See [the recipes](../recipes.md).
