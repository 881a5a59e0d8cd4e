# L25: two recipes changed values that they should have left alone

**Part of the code that this entry describes has been deleted.** [No recipe rewrites a table](../recipes.md) any more.

**Found by** a model tester of the clients, before release 0.4.0.

**How it showed.** After `drop_duplicates` or `try_new_model`, every NULL `list<struct>` or `map<_, struct>` in a rewritten file was empty, in the user's table.

**Cause.** PyIceberg 0.12 rebuilds such a list without its null mask, when it reads and again when it writes. Both recipes send whole files through it.

**Fix.** While they rewrite, the recipes give PyIceberg a projection of their own, which keeps each list's and map's buffers and swaps only the content.
A refusal by schema would have shut out the docs' own table. A refusal by value would have read every file twice, and still left such tables without the recipes.

**Twins.** A list of structs that was added later is NULL in older files, so no other writer was needed. Where lists or maps nest, PyIceberg casts the structs by name, so a renamed field lost its values, and a dropped one came back under a new field of its name.
The same projection fixes both. In a table that is partitioned by a float, PyIceberg writes rows with 0.0 and -0.0 into both partitions, so the recipes refuse such a table. NaN was expected to lose rows there, but it only raises an error.

**Cost.** The helper depends on two private methods of PyIceberg. If they go, the recipe fails before it commits rows.

**Tests.** `test_a_rewrite_keeps_every_other_value` and `test_a_table_that_pyiceberg_would_double_rows_of_is_not_rewritten` in `tests/client/test_recipes.py`.

**Replaced.** That code and its tests are gone, since the recipes no longer write to a table. See [the recipes](../recipes.md).
