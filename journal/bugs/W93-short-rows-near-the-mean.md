# W93: the marks miss short rows near the mean of several examples

**Found by** a model tester, on real processes. No release had it.

**How it shows.** The table is video with 128 dimensions under `l2`, and each frame's length differs by about 30%. The best rows for the mean of five unrelated frames are short ones.

| Rows | Recall |
|---|---|
| 600,000 | 0.86 |
| 800,000, in the test | 0.83. It is 0.955 if the lengths differ by 12%, and 0.997 if they are not scaled |
| 2,400,000 | 0.74 |
| 1,200,000, with release 0.4.0 | 0.98 |

**Cause and fix.** They are those of [W92](W92-a-flickering-dimension.md).

**Test.** `test_several_examples_find_the_short_rows_near_their_mean`.
