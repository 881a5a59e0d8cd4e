# W144: recall was 0.91 in other scenes when episodes drift

**Found by** a model tester, at bfd5146d. Release 0.4.0 has 0.998.

**How it showed.** Half of the episodes drift along the table's main axes. `like` with `scene <> own` missed a tenth of its hits.

**Cause.** The directory cannot judge that filter, so it lists the query's own scene first, and those cells have no match. The stopping rule still took each of them to promise a hit, by its key.
Since they held none, it concluded that the curve of gaps flatters all cells, and moved the cut by two deviations. It also took the share of cells with a match from those cells. Searches then stopped where the next cell had an even chance of a hit.
The tests of [W142](W142-rows-that-lean-towards-the-querys-scene.md) and [W143](W143-episodes-that-start-alike.md) alone left the tester's table at 0.904.

**Fix.** Only a cell that had a row to score promises anything. The share of such cells is at least that among the last ones scanned. Under `distinct_by`, a cell that surely beats the cut but loses to its own group does not count as a broken promise either.

That left the tester's table at 0.957, and three examples at 0.956. The rest were whole drifting cells, far out in the tail of a curve that the still cells had shaped.
Their residuals recur, as the directory's census shows, so their gaps are not mere chance. Wherever that is so, the curve now has the long tail that it has in a closer look. These are 300 queries of each kind on a node.

| Option | Other scenes | Their cells | Three examples |
|---|---|---|---|
| Neither | 0.957 | 1,691 | 0.956 |
| The look after any weak mark that the curve did not foresee | 0.960 | 1,633 | 0.956 |
| A smaller allowed loss if few cells hold the hits | 0.960 | 2,087 | 0.956 |
| A tail 1.4 times as long | 0.969 | 2,401 | 0.962 |
| **1.8 times** | 0.979 | 3,801 | 0.982 |

**Cost.** The reference mix scans no more cells. Tables whose residuals recur scan up to two and a half times as many. So these limits of `crates/corpus/tests/small.rs` rose, for the recall above.

| Case | From | To |
|---|---|---|
| `scenes` | 100,000 records, 630 cells | 126,000, 840 |
| `scenes:l2` | 83,000 records, 500 cells, 4.0 rounds | 120,000, 770, 4.4 |
| `scenes:streams` | 4.9 rounds | 6.1 |
| `scenes:shuffled:deletes` | 6.1 rounds | 6.7 |
| `glimpses` | 254,000 records, 2,000 cells | 264,000, 2,190 |
| `blends:256` | 1,860 cells, 5.1 rounds | 2,160, 6.0 |

**Tests.** `near_cells_that_can_hold_no_hit_do_not_excuse_the_rest` and `gaps_that_look_like_a_bell_curve_are_not_trusted_where_residuals_recur` in `crates/nearest/src/stopping.rs`. The corpus's `drifts` is milder than the tester's table, and kept 0.95 before the fix too.
