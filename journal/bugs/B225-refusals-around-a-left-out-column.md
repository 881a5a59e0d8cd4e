# B225: refusals around a column that the index leaves out (partly open)

**Found by** a model tester, at e6ca2715. Before the fix of H137, the whole index stopped in these cases. None gave wrong rows.

| How it showed | Cause | Fix |
|---|---|---|
| After another column's rename, a kept export stopped repeating with the next commit | `note_narrowed` spoiled the version for lacking the column, and the new one lost the served schema | A root declares the columns that it should have, and one that it left out is not among them |
| The snapshot that removed the unfit file lacked the column if another commit followed at once | It was published before `may_fit` ran | On the way to a head it is left to the backfill. As the head it is served, and then repaired |

**Still open.** After an append and a change of type while no indexer runs, `exact` on the head refuses its own column until the next commit. The new column takes the old one's name in the mapping, so the segments no longer hold what a scan would read, and `base_for_head` goes without the old one. A drop alone, or a table without imported files, does not show it.
To keep it, the head's version would have to read that column of the whole table while commits wait. The first commit would then drop it again, so the refusal is the smaller harm. A version that is built in the background needs the second version of a head that [B45](B45-a-kept-head-refuses-its-decimal.md) lacks too.

**Tests.** `test_a_reading_without_an_unreadable_column_outlasts_the_next_commit` and `test_the_snapshot_that_removes_an_unfit_file_has_its_column` in `tests/changes/test_lookalikes.py` fail without the fixes. `test_a_head_keeps_its_column_across_an_unseen_change_of_type` is expected to fail.

**A model tester's find, which is open.** The need to build a snapshot again is noted only in the planner's memory. If the indexer restarts after the commit that removes the unfit file, `exact` on that snapshot goes on refusing the column. No test shows that.
