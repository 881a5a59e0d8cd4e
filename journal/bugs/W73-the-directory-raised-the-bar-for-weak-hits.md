# W73: the directory raised the bar for weak hits

**Found by** a model tester, on a running node with default settings. Release 0.3.0 had it too.

**How it showed.** Frames show an object that about twelve episodes of other scenes show too. `like` one of them, in other episodes, had a recall@10 of 0.72 once the directory of cells ranked.
A quarter of the answers had none of the true ten. Where the segments ranked the same rows, recall was 1.0.

**Cause.** Hits were weak from half of the squared distance between two rows, but only from two thirds if the directory found the query to be like the table's rows. Nearly every row is.
The example's own scene gave hits between the two bars, so there was no closer look. The higher bar had been [kept to save time](../closer-look.md#odd-queries).

**Fix.** There is one bar, of a half, for the segments and the directory. The directory also uses it to decide whether it scans its outliers, or all its entries. The tester's six kinds of query now have 0.998 or more.

**Cost.** [W74](W74-a-filter-turned-off-the-closer-look.md) has the cost of both fixes.

**Test.** `test_the_examples_own_scene_does_not_hide_its_object_from_the_directory` in `tests/test_weak_hits.py` had 0.90 without the fix.
