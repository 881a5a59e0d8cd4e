# W92: low recall for a query near the table's centre

**Found by** a model tester, on real processes. Release 0.4.0 has it too.

**How it showed.** The table has 600,000 frames of video with 128 dimensions, under `cosine`. One dimension is eight times as long as all others together, and differs by a fifth from frame to frame.
A query that adds a faint prompt to the table's mean had a recall of 0.78 to 0.89 on three tables, and 0.90 on one of them with 0.4.0. Under `l2`, with frames of varied lengths, the mean of five rows had 0.735.

**Cause.** Such a query belongs to no cell, but it is not far from the rows either, so it did not count as remote. Its residual was taken from a scene that it does not show.
And its hits are frames that lie much nearer to the centre than their cells do, which a bell curve makes too rare.

**Fix.** A query that is nearer to the centre than to any cell is remote, and its residual is taken from the centre. Gaps that are wider than chance explains get [a longer tail](../searching-by-marks.md).
The two changes were not measured apart. At 2.4M rows, the corpus's `flicker` and `exposure:l2` have 0.987 or more in seven kinds.

**Test.** `test_a_prompt_that_is_added_to_the_mean_finds_its_rows`.
