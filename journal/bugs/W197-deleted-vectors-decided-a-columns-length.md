# W197: deleted vectors decided a column's length

**Found by** a model tester, at b7e88470. bfd5146d has it too.

**How it showed.** A tenth of a table's rows had vectors of 8 values. They were deleted, and rows with 16 were added. No live vector could then be searched. Deleting rows without a vector could also let a minority win.

**Cause.** The count of a segment's live vectors was an estimate, which assumed that rows with and without a vector die alike.

**Fix.** Where a segment has both dead rows and rows without a vector, the planner counts its live vectors. `index status` and `doctor` count in the same way. An index that is wrong already is put right by the table's next commit.

**Cost.** While a column has several lengths, the planner reads such a segment's list of vectors once for each new mask.

**Test.** `test_only_live_vectors_decide_a_columns_length`, which fails without the fix.
