# L50: the recipe for near-duplicates brought deleted rows back

**Part of the code that this entry describes has been deleted.** [No recipe rewrites a table](../recipes.md) any more.

**Found by** a model tester, at bfd5146d.

**How it showed.** After `drop_duplicates` on a table with equality deletes, 100 deleted frames were back and 100 updated ones had two rows.

**Cause.** PyIceberg drops each delete file whose bounds do not match its filter, and then rewrites whole data files without it. It has two twins: position deletes that hold their rows, and a delete that a writer commits meanwhile, since the check for conflicts uses the same filter.

**Fix.** `keeping_values` refuses a table with any delete file that holds values of rows. It checks at the start and before each try to commit. L50b narrowed this to those that still apply.

**Cost.** Such a table must be compacted first. Each check reads the head's delete manifests.

**Test.** `test_deleted_rows_do_not_come_back` in `tests/client/test_recipes.py`.

**Replaced.** That code and its tests are gone, since the recipes no longer write to a table. See [the recipes](../recipes.md).
