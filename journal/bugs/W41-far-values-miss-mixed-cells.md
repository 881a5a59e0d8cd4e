# W41: `values` far from their kin missed shuffled frames

**Some code or tests that this entry names have since been deleted or renamed.**

**Found by** a model tester, on a running node with default settings. It is the rest of W2.

**How it showed.** On 1M shuffled frames in two scenes, a frame with much noise had a recall@10 of 0.77, and `2p - n` as `values` had 0.84. The same vector as `like` and `unlike` had 1.0.

**Cause.** Such a query is moved at right angles, which its distance from the centre does not show, so no cell surrounded it. Its hits were not weak either, beside the distance between the scenes.
Thousands of mixed cells had like keys, and the search stopped among them.

**Fix.** No measure of the query can tell its move, but a mounted segment can tell which of its cells say nothing by their centroids. Those lie much nearer to a neighbour than to their own rows.
Such a cell allows for any move, so only its radius rules it out. Nothing stored changes. The tester's tables now have 0.98 or more.

| A cell overlaps if | Result |
|---|---|
| The next centroid is within its median radius | A tenth of the reference table's cells do, and a filtered query scanned 2,130 cells in place of 1,159 |
| That, within the radius over √2 | Tiny cells lie between the mixed ones, so three quarters of those were passed over |
| The next full cell on both sides is that near | 0.94 in the test below |
| The next full cell on either side is, which is used | About ten more cells a query on the reference table of 1M rows |

**A fault of the fix.** Under dot, overlapping cells pushed a good cell out of the 256 surrounding ones that a first scan takes, and `test_new_rows_are_found_by_queries_that_were_moved_away` fell to 0.94.
Giving every surrounding cell its radius's bound did not help. Taking 512 made the test pass, but was no cure for larger scenes. [W60](W60-centroid-signs-hide-a-cell.md) found the cause, and a scan takes 256 again.

**Cost.** On tables of shuffled or interleaved episodes, `values` cost what `like` does, which is a closer look at their scene. A mounted segment takes 5 more bytes a cell, and compares each centroid with two others.

**Test.** `test_shuffled_frames_are_found_by_vectors_far_from_them` in `tests/test_mixed_cells.py`.
`rows_that_hide_in_the_noise_are_found_because_the_best_rows_are_weak` allowed 16 more cells for a while. It has its old bound of 336 again, and its queries scan 333.
