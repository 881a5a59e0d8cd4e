# W100: `distinct_by` returned a group's second best row

**Found by** the corpus. Release 0.4.0 has the same code.

**How it showed.** With one hit for each of nine models, new rows had a recall of 0.93 to 0.95 on `common-mean:dot:commits`, although all cells were scanned.

**Cause.** At the end of a search, the bounds of the candidates narrow to 1.1 deviations, so that few true vectors are read. That risks only the last hit or two of an ordinary search. With groups, each hit is a contest of its own.
The test for many near ties looked only at the last hit, and with fewer groups than `limit` there is none.

**Fix.** Within a group, bounds cover 1.8 deviations. The kind has 1.000. On the reference table at 40M rows, one hit an episode reads 47 true vectors in place of 45, and its recall rose from 0.995 to 1.000.
Not narrowing at all read 62, for the same recall.

**Test.** `the_best_row_of_each_of_a_few_groups`.
