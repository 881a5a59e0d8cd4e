# L62: one lost reply made the recipe for near-duplicates destroy the table's head

**Part of the code that this entry describes has been deleted.** [No recipe rewrites a table](../recipes.md) any more.

**Found by** a model tester, after the first fixes to bfd5146d.

**How it showed.** Glue's reply to the commit of `drop_duplicates` was lost, and afterwards no engine could read the table.

**Cause.** boto3 sent the commit again, and it conflicted with itself. PyIceberg knows its own commit only if every part of it made a snapshot, which the part that deletes whole files often does not. So it deleted the manifests of the table's head.

**Fix.** `keeping_values` stops PyIceberg from deleting any manifest, since no look at the catalog proves that a commit will never land. After a conflict it looks for the commit's own snapshots, and succeeds if they are there.

**Cost.** A commit that really failed leaves its manifests for the removal of orphan files, beside the data files that it left already. A commit that lands only after that look is reported as "count them again", which then finds no duplicates.

**Test.** `test_a_commit_that_lands_but_is_reported_as_failed_keeps_its_files` in `tests/client/test_recipes.py`.

**Replaced.** That code and its tests are gone, since the recipes no longer write to a table. See [the recipes](../recipes.md).
