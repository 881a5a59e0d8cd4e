# W99: the directory's list left out tight cells that held a far query's hits

**Found by** the corpus, on a seed that had not been run. No release had it, since 0.4.0 gave far queries the closer look.

**How it showed.** With `--seed 101 --queries 30`, the opposite of a row had a recall of 0.800 on `common-mean:commits`. Random directions had 0.940 on `scenes:768`, and 0.957 on `concepts:dot:shuffled`.
All ten hits were often rows of one cell.

**Cause.** A key hopes for a row that leans to the query, so a wide cell ranks before a tight one whose centroid is much nearer. The gaps of the scanned wide cells then said nothing of the tight ones.
One guard existed: no listed cell may remain whose plain key beats the last hit. But it trusted the directory's codes, whose error far exceeds a tight cell's radius, and it could not see beyond the list.

**Fix.** A stripe also names each entry whose ordinary row may reach the likely last hit, within three deviations of its codes, wherever it ranks. The search treats those like the cells that surround the query.
The three kinds have 1.000, 1.000 and 0.990. On the reference table at 40M rows, the mix scans 801 cells in place of 799.

**Test.** `tight_cells_behind_wide_ones`.

**Since then,** [W226](W226-tight-cells-behind-a-segments-ranking.md) has given both rankers one guard for tight cells, which replaces the one described here.
