# H140: without commits, a second rename lost the index

**Found by** a model tester, at b7e88470.

**How it showed.** After a drop, a rename, a create and another rename, the table got 404 until `index bind`. It had never had a copy.

**Cause.** The dropped index had a name that the new one never had, so it counted as [a copy's](H114-a-former-copy-stops-a-rename.md).

**Fix.** If no other table has the UUID, `create` gives an index without a stamp the dropped ones' names as its earlier names.

**Cost.** In that case `create` loads every table of the catalog once.

**Test.** `test_without_commits_it_follows_a_rename_although_it_had_an_index_under_another_name` fails on the code before.
