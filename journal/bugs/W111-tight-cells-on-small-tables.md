# W111: where segments rank their own cells, tight ones were lost behind wide ones

**Found by** the corpus, with `--seed 103 --ranker cheapest --stripes 2`. No release had it.

**How it showed.** On `common-mean:l2:commits`, random directions had a recall of 0.930, and two kinds of differences 0.947. All lost the same cell. On `reference:768`, random directions had 0.957.

**Cause.** It is that of [W99](W99-tight-cells-behind-wide-ones.md), whose fix lies in the directory's list. A small table probes the marks, but asks for no list.

**Fix.** A search that has had no list takes the closer look if its query is remote, or if hundreds of cells surround it. The two kinds of random directions have 1.000 and 0.997.
Remoteness alone left the first at 0.930: such a query is far from all rows, but near a multiple of them.

**Test.** `the_same_where_segments_rank_their_own_cells`.

**What it costs.** The mean of 20 rows on that table fell from 0.995 to 0.978, in 60 queries. It used to scan all cells with the wide margin, and now loses a few rows to the narrow one of its first scan.

**Since then,** [W226](W226-tight-cells-behind-a-segments-ranking.md) has given both rankers one guard for tight cells, so this look only saves work.
