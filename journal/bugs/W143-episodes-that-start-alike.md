# W143: recall was 0.85 to 0.93 where episodes start alike

**Found by** a model tester, at bfd5146d. Release 0.4.0 has 0.99.

**How it showed.** On 3M frames of three stations, whose episodes start near their station's usual view, the plainest queries missed a tenth of their hits.

**Cause.** A search fits a curve to the gaps between its best cells' keys and their best rows, and trusted it for all other cells. Here the best cells are of another kind than the rest. An episode that wanders far has a far centroid, but its first frames lie at the station, as the query does.
For a mean of 20 rows, a scan of all cells showed that the median gap beyond rank 8,000 lay 3.4 deviations below the curve. The search's own sample came only from its list, which ended before that.
The directory's list was not at fault: opening all groups raised 0.878 only to 0.905, and a margin for the first layer to 0.893.

**Fix.** The curve must pass a test. With its bearings, the directory names 48 matching cells from all depths of its ranking, and the search scans them with its first. If they lean further than the curve allows, by a chance of 1 in 10,000, and far enough to matter, the search takes the closer look.
On the corpus's `resets` at 3M rows, a new frame went from 0.878 to 0.988.

A longer tail for every curve gave 0.983, but doubled the cells of the reference mix. Refuting the curve by any one cell with a chance under 1 in 10,000 sent 1% of the mix to the look.

The test cannot see a kind of cell that is too rare for 48 draws. Only the marks find those, as in [W142](W142-rows-that-lean-towards-the-querys-scene.md).

**Cost.** Each search with marks names up to 48 more cells. At 3M rows, the reference mix went from 324 to 339 scanned cells, and from 19,300 to 21,300 marks with W142's probe. Up to 1% of a kind's queries take the look there. On `resets`, three in four or more do.

These limits of `crates/corpus/tests/small.rs` rose. Their own kinds gained no recall, and pay for that of the tables above.

| Test | From | To | Why |
|---|---|---|---|
| `few_segments_need_no_closer_look` | 336 cells | 384 | The 48 cells. It scans 365 |
| `other_metrics`, on `scenes:l2` | 75,000 records, 430 cells | 83,000, 500 | The same, and W142's probe |
| `rows_that_lie_closer_than_a_centroid_is_rounded` | 53,000 records, 1,210 cells, 3.4 rounds | 103,000, 2,500, 5.5 | The curve fails its test there, so the search takes the look |

**Test.** `episodes_that_start_alike` in that file, which had 0.880 and 0.860 before.

**Checked** on the three tables with a new seed and 60 queries of five kinds, in the corpus. That covered all metrics at 3M rows, cosine at 10M, and 256 or 768 dimensions. The lowest recall was 0.962, for other stations of `resets` at 10M rows, and the next 0.970.
At 10M rows, the reference mix went from 398 to 428 scanned cells, and from 43,900 to 53,700 marks.
