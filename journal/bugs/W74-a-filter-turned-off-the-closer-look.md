# W74: a filter or a word turned off the closer look

**Found by** a model tester, on a running node with default settings.

**How it showed.** `like` a frame, with a label and a word that each pass 45% of the episodes, had a recall@10 of 0.86 through the directory of cells. The same rows, picked by a float that the directory cannot judge, had 0.97.

**Cause.** If the directory saw that under half of the rows match, hits never counted as weak. They were thought to be far [only for lack of matches](../closer-look.md#the-mix), which holds on the reference table.
But better matches can lie in cells whose centroids are far, however few rows match.

**Fix.** The exception is gone. The tester's queries now have 1.0.

**Cost.** More queries take the closer look, whose time is in proportion to the rows that match. With the fixes of W67 and W73, a query of the reference mix took 10.7 CPU ms in place of 8.0, at 2M rows in 36 segments.
That was one run each, on a busy machine. [At 10M rows](../closer-look.md#the-mix), the exception had spared 40 to 50% of the typical queries the look, and the mix took 9.1 ms without it and 6.4 to 7.6 with it. No larger table was run.

**Test.** `test_a_filter_that_passes_under_half_of_the_rows_keeps_the_closer_look` in `tests/test_weak_hits.py` had 0.92 without the fix.
