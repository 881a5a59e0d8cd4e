# L71: the recipe for a new model erased a renamed column

**Part of the code that this entry describes has been deleted.** [No recipe rewrites a table](../recipes.md) any more.

**Found by** a model tester, after the first fixes to bfd5146d.

**How it showed.** While `try_new_model` embedded, a column was renamed and a new one got its old name. After `adopt_new_model`, the renamed column was null on `main`. A column that was dropped and added again got its values back.

**Cause.** The rows were read under one schema, and written by their names under another.

**Fix.** `keeping_values` begins at the scan and remembers its schema. Before each try to commit, it refuses unless every column of that schema is still the same. A column that was only added does no harm.

**Cost.** After such a change, the rows must be embedded again.

**Test.** `test_a_new_model_keeps_the_columns_that_change_while_it_embeds` in `tests/client/test_recipes.py`.

**Replaced.** That code and its tests are gone, since the recipes no longer write to a table. See [the recipes](../recipes.md).
