# B218: `at_least` still failed after some long absences of the indexers

**Found by** a model tester of the fix of B187, at f4522167.

**How it showed.** After an expiry and 110 unseen commits, `at_least` a retained ancestor got 410 if the index had no version yet, if it was made on an empty table, if the commits were on a branch that was fast-forwarded, or if `main` was rolled back and forward.

**Cause.** The search went beyond the newest file's list only for a log that had links, and only until a file's head was known. A known head does not show that an indexer has seen that file.

**Fix.** A file counts as seen only if its newest snapshot is known too, and a new index searches like any other. The search goes beyond the first list only for a gap that is younger than the index, so that a first publication does not read the table's whole history.

**Cost.** A first publication may read every metadata file since the index was created. An index that has lost its whole log still reads only the first list, since it may be years old.

**Tests.** `test_at_least_outlasts_many_unseen_commits_of_any_history` fails without the fix. `test_a_new_index_does_not_trace_the_history_from_before_it` checks the bound.
