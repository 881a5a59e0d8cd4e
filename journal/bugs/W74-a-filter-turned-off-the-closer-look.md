# W74: a filter or a word turned off the closer look

**Found by** a model tester, on a running node with default settings.

**How it showed.** `like` a frame, with a label and a word that each pass 45% of the episodes, had a recall@10 of 0.86 through the directory of cells. The same rows, picked by a float that the directory cannot judge, had 0.97.

**Cause.** If the directory saw that under half of the rows match, hits never counted as weak. They were thought to be far [only for lack of matches](../closer-look.md#the-mix), which holds on the reference table.
But better matches can lie in cells whose centroids are far, however few rows match.

**Fix.** The exception is gone. The tester's queries now have 1.0.

**Cost.** More queries take the closer look, whose time is in proportion to the rows that match. With the fixes of W67 and W73, a query of the reference mix took 10.7 CPU ms in place of 8.0, at 2M rows in 36 segments.
That was one run each, on a busy machine. [At 10M rows](../closer-look.md#the-mix), the exception had spared 40 to 50% of the typical queries the look, and the mix took 9.1 ms without it and 6.4 to 7.6 with it. No larger table was run on nodes.

At 100M reference rows, `directory_cost --rows 100000000 --queries 40` expects weak hits for these shares of the queries. It had been [7% of the mix](W19-budget-ends-closer-look.md).

| | `typical-like` | `typical-values` | `broad-filter` | `vector-new` | The mix |
|---|---|---|---|---|---|
| One bar, and no allowance for far rows | 0.85 | 0.97 | 0.28 | 0.03 | 0.74 |
| With W67's fix too | 1.00 | 1.00 | 0.40 | 0.12 | 0.82 |

On this table the look buys little, since the directory's lists already hold all those queries' hits. At a billion rows, such a query asks all 532 segments and passes over the stretches of its matches, at 250 to 520 ms for a billion of them.
The mix should therefore miss its target of 50 CPU ms.
A model tester counted the look in two thirds of the typical queries at 3M rows. [Three alternating runs](../cost-of-0.4.0.md) then showed 2.0 to 2.5 times the CPU of 0.3.0, and overload at 800 queries a second on 8 cores.

**Test.** `test_a_filter_that_passes_under_half_of_the_rows_keeps_the_closer_look` in `tests/test_weak_hits.py` had 0.92 without the fix.
