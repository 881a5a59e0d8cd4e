# W46: the recipe for a new model changed the metric

**Part of the code that this entry describes has been deleted.** [No recipe rewrites a table](../recipes.md) any more.

**Found by** a model tester of the clients, before release 0.4.0.

**How it showed.** After the recipe, an `l2` index ranked by cosine.

**Cause.** It added the new column without `--metric`, whose default is cosine.

**Fix.** The new column gets the old one's metric, or the `metric` that the caller gives. The recipe now asks the index, and not the schema, whether the column is indexed, so a run that failed between the two steps can be made again.

**Cost.** None.

**Test.** `test_a_new_model_has_the_old_metric_unless_it_is_given_one` in `tests/client/test_recipes.py`.

**Replaced.** That code and its tests are gone, since the recipes no longer write to a table. See [the recipes](../recipes.md).
