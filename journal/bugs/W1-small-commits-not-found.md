# W1: Vector search missed the rows of small commits

**Found by** two model testers, on running nodes with default settings.

**How it showed.** After commits of 200 rows on a table of 2.1M, recall@10 near those rows was 0.05, and 2 of 100 were found by their own vector.
Relabelling 200 rows hid them in the same way, and merges did not repair that. Every benchmark passed, since all drew their queries evenly from the table.

**Cause.** Such a commit makes cells of unrelated rows. A cell's key hopes for a row whose residual points at the query with a cosine of 0.25. For a query that is one of the
cell's rows, that cosine is 1, and the key is 1.2 times the cell's radius where the true distance is zero. So the cell ranked behind hundreds of tight ones. The stopping rule learns from the
cells that it has scanned, and none of those shows any sign of such a row. The directory filed the cell under a group near the table's centre, which the query never came to.

**Fix.** A cell that *surrounds* the query gets a second key, for a row that is kin to the query, and no search ends while such a key beats its last hit
(`segment/vector/surrounding.rs`). This follows from geometry alone, so it holds for stored segments. The directory tests its *wide* entries in every search, whatever their groups (`cells/wide.rs`).
New entries record the outer radius in a spare byte. For stored ones it is taken to be √2 times the median.

These were weighed by arithmetic on the reference table, and not built:

| Option | Why not |
|---|---|
| Scan every cell whose squared distance less its squared radius beats the last hit | With a filter that is half of the table. The limit of √2 radii leaves tight cells to the ranking |
| Measure the gaps in each cell's radius | A kin row is one in thousands of cells, so no sample shows it, in any unit |
| Only make tighter cells | It leaves stored segments wrong, and scattered rows would need a centroid each |

`vector_recall reference --rows 1000000 --segment-rows 125000 --commits 20,200,2000 --clip-rows 10`, with 40 queries at a row's own vector:

| Commit | Segments rank, before | After | The directory ranks, before | After |
|---|---|---|---|---|
| 200 rows | 0.825 | 1.000 | 0.340 | 1.000 |
| 2,000 rows | 0.982 | 1.000 | 0.790 | 1.000 |

Other seeds, three generators, commits of 5 to 20,000 rows and all three metrics gave 0.97 or more for each of eight kinds, in both ways of ranking.

**Twins.** W2, and the noisy dimension of W20, had the same cause. `verify` and the sampled recall were blind to these rows, and now aim at rows of the smallest segments too.

**Cost.** Every query scans the wide cells around it: 5 to 17 more cells on the table above. That grows with the rows that lie in such cells. The directory scans 0.2% more of its entries
on the reference table, and keeps 16 bytes for each wide one. A mounted segment takes 4 more bytes a cell. The replies of rankings have a new field, and entries a new byte in format 4.

**Tests.** `tests/test_mixed_cells.py::test_new_and_relabelled_rows_are_found` fails on 0.3.0 in all four layouts.
