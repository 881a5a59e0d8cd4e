# B120: a cursor that was in use died

**Found by** a model tester, at bfd5146d.

**How it showed.** A cursor that was paged every 25 s got `snapshot_expired` after an alter, or after a merge and an expiry. It also died if its labels began empty, or with a subquery on a kept name.

**Cause.** A node asked for nothing while the cursor's snapshot was the head, and the planner spared a replaced version only for an expired snapshot. So clean-up deleted the cursor's root.

**Fix.** Each page on a replaced version asks for it, and the planner spares any version that is asked for.

**Cost.** The planner reads each request's file. Requests are named by snapshot, so of two for different versions that arrive within one look, only the later counts until the next page.

**Test.** `test_a_cursor_that_is_paged_outlasts_an_alter_and_the_clean_up`.

**Subqueries.** No pin keeps a table's version from before its first snapshot. A side without rows now goes on with any version of its table (`test_a_cursor_outlasts_the_version_of_labels_that_were_empty`).
The side of the searched table lacked its query's kept name, and now has it (`test_a_subquery_of_the_searched_table_keeps_its_cursors_kept_name`). So does a cursor from a batch.
