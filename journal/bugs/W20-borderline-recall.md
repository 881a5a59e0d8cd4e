# W20: Recall was 0.90 to 0.95 for several kinds of data and query

**Found by** a model that read the docs and the journal, which admitted each as a limit. They had different causes.

Figures are recall@10 from `bench/recall.py` on running nodes, with 60 or 72 queries a kind, so each is uncertain by about 0.02.

| Case and kind | 0.3.0 | Now | Cause |
|---|---|---|---|
| `gauge:l2:segments`, 800,000 rows of 512 dimensions: a new row of one model, and `like` | 0.893, 0.921 | Over 0.97 | A noisy dimension |
| `cuts:l2:lengths --seed 11`: a sight that covers 40%, one hit an episode | 0.905 | Over 0.97 | Outliers of tight cells |
| The same: the mean of 20 rows | 0.915 | Over 0.97 | A query in the middle |

The lowest kind of `cuts:l2:lengths` is now a sight that covers 30%, with one hit an episode. It has 0.960 on that seed, and 0.952 on seed 23, which was not used while fixing. That is a thin margin.

**A noisy dimension** makes every cell wide. The fixes of [W1](W1-small-commits-not-found.md) and [W19](W19-budget-ends-closer-look.md) cured it, with no change of its own.

**Outliers of tight cells.** The missed rows lay at three to four times their cells' median squared radius. They had not been set apart, since that radius was ordinary among the segment's long vectors.
Such a row is now judged by its own cell. This changes how segments are built, so it reaches stored ones when the indexers repair them.

**A query in the middle.** The mean of unrelated rows is near all rows, so its hits never counted as weak. The rows that it missed leaned to it with cosines of 0.6 to 0.8.
Its hits are now measured against its own distance from the table's centre, and it gets the closer look.

These were tried on the index alone, with the same rows and queries:

| Change | The mean of 20 rows | One hit an episode |
|---|---|---|
| None | 0.935 | 0.912 |
| A third of the allowed misses | 0.952 | 0.923 |
| A second stopping rule, with gaps measured in each cell's radius | 0.958 | 0.937 |
| Outliers from 2.5 times their cell's median | 0.917 | 0.983 |
| The two changes that were kept | 0.988 | 0.972 |

## Changed, but not reproduced

- **Unseen scenes.** The directory had listed 0.90 to 0.93 of their hits at 880M rows of 768 dimensions, and stricter stops had listed more. A query that no group is near now scans all entries, and
  weak hits get the closer look at any size. At 100M rows the list held 0.978 with and without that scan, so the gain is not shown. Whole searches of 3M rows had 0.99. The large size was not run again.
- **Hits outside the signs' margin.** The closer look now scans with the wide margin, and takes the first scan's cells again. `real_motion:l2` showed no kind under 0.97, before or after.

## Not changed

Anti-correlated filters had 0.955 at a billion rows, and new frames of curved data 0.967. Neither is under the promise, and neither was run again. Recall at thirty billion rows is still unknown.

**Cost.** On the reference table, cells are as many as before, and the directory scans 4% more entries for the mix. Varied lengths under L2 get a tenth more cells. Queries in the middle of the table
pay for the closer look, and every look scans about 300 cells twice.

**Tests.** `tests/test_hard_vectors.py::test_long_vectors_with_one_reading_that_is_mere_noise` fails on 0.3.0. In `crates/segment/src/vector/tests`, `an_odd_frame_of_a_tight_stream_gets_its_own_cell_among_wide_streams` and
`a_query_in_the_middle_of_the_table_gets_a_closer_look` fail without their fixes. No test shows the scan of all entries.
