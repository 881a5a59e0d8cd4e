# L63: the recipes changed the far times of imported files

**Part of the code that this entry describes has been deleted.** [No recipe rewrites a table](../recipes.md) any more.

**Found by** a model tester, after the first fixes to bfd5146d.

**How it showed.** Both recipes turned 9999-12-31 into 1816-03-29 in files that Spark had written and `add_files` had imported.

**Cause.** PyIceberg reads INT96 as nanoseconds, which wrap outside 1677 to 2262, and the recipes wrote that back.

**Fix.** `keeping_values` reads INT96 as microseconds.

**Cost.** None.

**Test.** `test_a_rewrite_keeps_the_far_times_of_imported_files` in `tests/client/test_recipes.py`.

**Replaced.** That code and its tests are gone, since the recipes no longer write to a table. See [the recipes](../recipes.md).
