# L72: the recipe for near-duplicates filed rows under wrong partition values

**Part of the code that this entry describes has been deleted.** [No recipe rewrites a table](../recipes.md) any more.

**Found by** a model tester, after the first fixes to bfd5146d.

**How it showed.** The partitioning changed and a writer appended while `drop_duplicates` ran. Filters on the new partition column then missed the rewritten rows, in every engine.

**Cause.** After a conflict, PyIceberg lists the files that it wrote for the old spec in a manifest of the new one.

**Fix.** `keeping_values` remembers the spec, and refuses each try to commit that PyIceberg has prepared under another.

**Cost.** After such a change, the recipe must run again.

**Test.** `test_rows_are_not_filed_under_a_partitioning_that_came_meanwhile` in `tests/client/test_recipes.py`.

**Replaced.** That code and its tests are gone, since the recipes no longer write to a table. See [the recipes](../recipes.md).
