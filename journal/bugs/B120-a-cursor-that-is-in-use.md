# B120: open

**Found by** a model tester, at bfd5146d.

**How it shows.** A cursor that is in use dies: after an alter, after a merge and an expiry, if its labels began empty, or with a subquery on a kept name.

**Test.** No test is expected to fail for this yet.

**Subqueries (fixed).** No pin keeps a table's version from before its first snapshot. A side without rows now goes on with any version of its table (`test_a_cursor_outlasts_the_version_of_labels_that_were_empty`).
The side of the searched table lacked its query's kept name, and now has it (`test_a_subquery_of_the_searched_table_keeps_its_cursors_kept_name`). So does a cursor from a batch.
