# W114: the mean of many rows passed for an ordinary query

**Found by** the corpus, with `--seed 201 --stripes 3`. No release had it.

**How it showed.** On `common-mean:dot:commits`, the mean of 20 rows had a recall of 0.942 in 26 queries, and 0.959 in 100. One query in eight lost the same cell, with four of its hits.

**Cause.** Such queries all lie near the table's centre, and so share their hits. That is why remote queries may leave less unread. But a query counted as remote only if no centroid was nearer to it than the
centre is. A small commit has a cell of unrelated rows, whose centroid is itself a mean of many rows. The queries that happened to lean towards it got the ordinary allowance.

**Fix.** A query within half of the rows' distance from the centre is remote, whichever centroids lie near it. The kind has 1.000 in 200 queries, for 5% more cells.

**Test.** `a_mean_of_rows_near_a_cell_of_unrelated_ones`.
