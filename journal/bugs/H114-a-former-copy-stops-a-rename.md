# H114: without commits, a former copy's index stopped a rename

**Found by** a model tester, at 4bd9173f.

**How it showed.** On Glue, a renamed table got 404 until `index bind --index`, because a copy of it had once had an index. Both the copy and that index were dropped.

**Cause.** An index without a stamp followed no rename if the registry had an index of any other name. That was meant to keep a copy from getting the original's index by dropping its own.

**Fix.** A dropped index now counts only against the table whose name it has. A live one still needs `bind`, since either table may be the renamed one.

**Cost.** A copy that drops its index and is then renamed counts as one that never had an index.

**Test.** `test_without_commits_it_follows_a_rename_although_a_copy_has_had_an_index`.
