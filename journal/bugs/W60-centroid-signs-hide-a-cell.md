# W60: the signs of a centroid hid its cell from every query under dot

**Found by** the fixer of [W41](W41-far-values-miss-mixed-cells.md), as a test that passed only once a scan took twice the surrounding cells.

**How it showed.** On 600,000 frames in four scenes with a common mean, under dot, 2 tables of 24 lost one cell to most kinds of query, with the doubled constant. Recall was 0.93 to 0.98. These runs searched the index alone.

**Cause.** A segment first scores its centroids by their signs, less 1.5 deviations, and no key may be better than that floor. For a near query the true error is a small part of that deviation.
Under dot and for far queries it is all of it, so one cell in fifteen had too bad a key, and some by far. A wide cell's hope made up for that, and a tight cell's did not.
The closer look used the same floors. With a common mean all queries point one way, so the same cell was lost to each, as a row was in [W50](W50-dot-loses-the-top-clip.md).

**Fix.** Under dot and in a closer look, centroids get the wide margin that rows get there. A scan takes 256 surrounding cells again.

| On those 24 tables, with ten kinds of 15 queries each | Hits lost in unscanned cells | Cells a query |
|---|---|---|
| Before | 0.20% | 1,406 |
| The wide margin and [W54's slope](W54-new-tight-scene-through-the-directory.md), which is used | 0.01% | 1,267 |
| Also scan every cell that an entry's signs do not rule out | 0.00% | 1,419, and a third more time |

The first guess was the error of the entries' signs. Allowing for that alone left one of the two cells lost.

Another guess was that wide cells' hopes keep a tight cell out of the ranking altogether. A second ranking by plain keys was built for that, in the segments and the directory.
Seven tables were made to need it, with up to 768 dimensions. None lost the cell without it, so it was dropped.

The tester's lead of 0.90 for one relabelled row, under dot on unit rows with a common mean, was from before W50's fix. With that fix, that table's lowest case has 0.99.
A later tester had 0.90 for a single row on 3 of 72 other tables, before this fix. Such a case is in effect one query that loses one hit. With this fix, those three seeds have no case under 0.98.
That proves little, since the index differs from build to build: the one seed that was run again on the old code passed too. Over 100 one-row commits, each of three kinds has 0.999.
On such a table 19 of 1,200 noisy queries lose one hit, and none loses two. All 19 lose it among their 200 nearest rows too, and find it with a limit of 14.
So a margin on the rows' codes drops it, probably that of `Candidate::narrow`, and no cell is missed. This is within the promise, and was left alone.

**Cost.** Such rankings compare more centroids in full. The time did not differ by more than the noise of a busy machine.

**Test.** `no_far_query_loses_a_cell_to_the_signs_of_its_centroid` in `crates/segment/src/vector/tests/unlike_cells.rs` loses 9 cells in 600 queries without the fix.
