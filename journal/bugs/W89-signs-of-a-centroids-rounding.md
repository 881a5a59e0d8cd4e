# W89: the signs ruled out hits in cells that are no wider than their centroid's rounding

**Found by** the corpus, on the table `switch`. Half of its rows have one value that is a thousand times the length of the rest.

**How it showed.** The mean of 20 rows had a recall@10 of 0.31 at 100,000 rows, although all cells were scanned. A row's floor could lie above its true score.

**Cause.** The bound on the signs' error assumes that a residual is independent of the rotation. Centroids are rounded to bytes after it. Where rows lie closer together than that rounding,
their residuals consist mostly of it, and all their signs err the same way.

**Fix.** If a cell has a row within four times that rounding of its centroid, its signs get the bound that holds for certain. The same queries have 1.0.

**Cost.** Nearly all rows of such a cell are scored by both layers, unless its radius rules it out. Those queries took 133 CPU ms in place of 33, in a development build.

**A second cause.** Without the directory of cells, three kinds of remote queries had 0.72, 0.80 and 0.91 on the same table. The closer look ruled out cells by their centroids' signs with a margin of 1.5 usual deviations,
and a tight cell's radius added nothing to that. Each centroid's own error gave 0.71, 0.96 and 0.95. With the wide margin too, they have 0.955, 1.0 and 1.0, in 20 queries each.

**Tests.** `rows_that_lie_closer_than_a_centroid_is_rounded` and `a_closer_look_keeps_tight_cells` in `crates/corpus/tests/small.rs`.
