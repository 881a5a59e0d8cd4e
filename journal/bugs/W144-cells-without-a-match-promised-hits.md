# W144: recall was 0.91 in other scenes when episodes drift

**Found by** a model tester, at bfd5146d. Release 0.4.0 has 0.998.

**How it showed.** Half of the episodes drift along the table's main axes. `like` with `scene <> own` missed a tenth of its hits.

**Cause.** The directory cannot judge that filter, so it lists the query's own scene first, and those cells have no match. The stopping rule still took each of them to promise a hit, by its key.
Since they held none, it concluded that the curve of gaps flatters all cells, and moved the cut by two deviations. It also took the share of cells with a match from those cells. Searches then stopped where the next cell had an even chance of a hit.
The tests of [W142](W142-rows-that-lean-towards-the-querys-scene.md) and [W143](W143-episodes-that-start-alike.md) alone left the tester's table at 0.904.

**Fix.** Only a cell that had a row to score promises anything. The share of such cells is at least that among the last ones scanned. Under `distinct_by`, a cell that surely beats the cut but loses to its own group does not count as a broken promise either.

The tester's table now has 0.960 ± 0.011 in other scenes, and 0.956 ± 0.012 for three examples, so the margin is thin. The corpus's `drifts` has 0.993 to 1.000 on three seeds at 3M rows.

**Cost.** The reference mix scans no more cells. On `drifts`, four in ten searches of other scenes take the closer look.

**Test.** `near_cells_that_can_hold_no_hit_do_not_excuse_the_rest` in `crates/nearest/src/stopping.rs`.
