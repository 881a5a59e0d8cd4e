# B225: refusals around a column that the index leaves out (open)

**Found by** a model tester, at e6ca2715. Before the fix of H137, the whole index stopped in these cases. None gives wrong rows.

| How it shows | Cause |
|---|---|
| After another column's rename, a kept export stops repeating with the next commit | `note_narrowed` spoils the version for lacking the column, and the new one loses the served schema |
| The snapshot that removes the unfit file lacks the column if another commit follows at once | It is published before `may_fit` runs |
| After an append and a change of type while no indexer runs, `exact` on the head refuses its own column until the next commit | Probably `base_for_head` |

**Fix.** One was begun for the first, and was not finished.

**Test.** `test_a_head_keeps_its_column_across_an_unseen_change_of_type` in `tests/changes/test_lookalikes.py` shows the third, and is expected to fail.
