# W175: the command's export pinned a subquery of the searched table

**Found by** a model tester.

**How it showed.** `Export.read(file).query | {"snapshot": new}` mixed two snapshots if `lakepin search` had written the file and its filter had a subquery of the searched table.

**Cause.** The command recorded the searched table in `side_snapshots`. It was the rest of W148.

**Fix.** Records leave that entry out, as Python's do. That came with 1bc28c83, after the commit that the tester ran.
Files that were written earlier keep the entry. They do not name their table, and a clone has the same snapshot ids, so `Export.read` cannot safely remove it. The changelog says so.

**Test.** `test_a_subquery_of_the_searched_table_follows_the_query_of_a_commands_export`.
