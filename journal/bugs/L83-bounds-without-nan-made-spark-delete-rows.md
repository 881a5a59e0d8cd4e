# L83: after a recipe or `to_iceberg`, Spark's `DELETE` removed rows with NaN

**Part of the code that this entry describes has been deleted.** [No recipe rewrites a table](../recipes.md) any more.

**Found by** a model tester, at b7e88470.

**How it showed.** After `drop_duplicates`, `DELETE WHERE force < 100` also deleted the 100 rows whose `force` was NaN. Without the recipe they stayed.

**Cause.** The files' bounds came from Parquet's footer, which leaves NaN out and does not count it. Java's library takes a missing count for zero, and so drops a file whose bounds match.

**Fix.** These files get no bounds for floats and doubles. Counting would need a second read of each file.

**Cost.** Engines cannot skip such a file by a float column.

**Test.** `test_a_saved_set_has_no_bounds_that_leave_out_nan`, which fails without the fix. The recipes use the same function.

**Replaced.** The recipes no longer write to a table, so only the part about `to_iceberg` describes today's code. See [the recipes](../recipes.md).
