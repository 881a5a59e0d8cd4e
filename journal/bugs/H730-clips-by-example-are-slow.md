# H730: clips by example are slow

**Found by** timing the fix of [W600](W600-clips-by-example-stop-early.md), which stays, since the quicker rule gave wrong answers.

**How it showed.** On 10M rows they took 9 to 400 times the CPU time of release 0.6.0, and examples of 100 rows missed the longest deadline.

**Cause.** The proof needs a deep search for each row of the example, and each was made by itself, in every round. Together they scanned each cell many times.

**Fix.** Where the searches would cost more, [one sweep](../clips-by-example.md#one-sweep-for-all-rows) compares every row with all rows of the example, and bounds each group. The proof is the same. On that table, examples of 30 and 100 rows take 2 to 4 CPU seconds, with any filter or limit that was tried.

**Cost.** A sweep reads both layers of all vectors, so its time follows the table. It is still 5 to 30 times that of 0.6.0, whose rule gave wrong answers.

**Tests.** `test_w600_…` in `tests/test_clips_by_example.py` counts the searches, and checks the recall of both ways. The two tests after it cover filters, pages, metrics and a sweep that cannot keep all groups. `vector/group_gaps.rs` compares the bounds with plain minima.
