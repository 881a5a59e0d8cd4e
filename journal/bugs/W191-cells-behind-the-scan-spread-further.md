# W191: recall was 0.93 where episodes start at one of 30 home views

**Found by** a model tester, at 4bd9173f. Commit bfd5146d has 0.95, and release 0.4.0 has 0.96.

**How it showed.** On 3M frames, a new frame under a filter that keeps 4 to 7% of the frames missed 5 to 7% of its hits. The corpus's `homes-30` is such a table. It had only 0.945 to 0.951 without a filter too.

**Cause.** A scan of all cells after each of 100 searches showed 68 missed hits. Every one lay in a cell that the directory had listed, and that the stopping rule had left unscanned.
A ranking begins with cells of one kind, here the starts of episodes. The cells just behind them have drifted, and their gaps spread three to ten times as far. The rule fitted one curve to both kinds, and erred in three ways.

- The curve was too wide for the first cells, so it promised far more hits than they had shown. The rule blamed that on the signs. It moved the cut, and took its allowed loss as a share of the promised hits. So a curve that did not fit made the search stop sooner.
- It was too narrow for the unscanned cells, which are the only ones that it has to judge. Far cells that their radii rule out also lowered its share of cells with a row to score.
- The sample of unscanned cells was even over the list. Under a filter that has 5,000 cells, so only about ten of the 64 lay where a miss was likely.

**Fix.** The curve is credited with no more hits than the signs have shown, within one deviation of that count. For the unscanned cells, its deviation and its share are at least those of the 32 scored cells just behind the scan, less the deviation's standard error.
Cells without a matching row do not count among those. The sample has about as many cells in each doubling of the rank. The stored format is unchanged.

The closer look keeps its credit, since its curve is too long on purpose. Taking that away changed no recall on five tables, and nearly tripled the cells for a mean of 20 rows on `resets`.

These are the lowest recalls of five filters that keep 1 to 100% of the frames, with 100 queries each, and the mean of their scanned cells. A table's number is that of its stations.

| Table | Rows | Recall before | After | Cells before | After |
|---|---|---|---|---|---|
| `homes-3` | 3M | 0.974 | 0.988 | 8,613 | 10,289 |
| `homes-10` | 3M | 0.946 | 0.983 | 1,169 | 2,116 |
| `homes-30` | 3M | 0.938 | 0.989 | 531 | 1,040 |
| `homes-100` | 3M | 0.993 | 0.993 | 746 | 861 |
| `homes-300` | 3M | 0.997 | 0.997 | 916 | 956 |
| `rare-homes-3`, where a tenth start alike | 3M | 0.961 | 0.996 | 7,572 | 10,701 |
| `homes-30`, with a new seed | 10M | 0.937 | 0.987 | 1,452 | 2,997 |
| `homes-100` | 10M | 0.944 | 0.991 | 1,705 | 2,714 |
| `homes-300` | 10M | 0.990 | 0.991 | 2,031 | 2,326 |

At 10M rows, the sample had up to a few more cells than now, and the figures before are of that code with the three changes turned off. On `homes-30` at 3M, the new sample alone gave 0.954, the first change alone 0.964, and the other two together 0.962.

A kind of cell that is too rare for the sample can still be missed, as [W143](W143-episodes-that-start-alike.md) says.

**Cost.** At 3M rows, the reference mix went from 344 to 345 scanned cells and from 44,700 to 45,200 records, in the same 2.14 rounds. On `homes-30`, searches take 4.9 rounds in place of 3.1.

These limits of `crates/corpus/tests/small.rs` rose. Only the first gained recall itself, and the others pay for the tables above.

| Test | From | To | Its recall |
|---|---|---|---|
| `episodes_that_start_alike` | 410,000 records, 3,400 cells, 5.3 rounds | 510,000, 4,600, 5.9 | From 0.978 to 0.993, for new frames |
| `tight_cells_behind_wide_ones` | 615,000 records, 6,500 cells, 6.6 rounds | 690,000, 8,350, 7.6 | Still 1.000 |
| `tight_cells_beyond_a_wrong_guess` | 621,000 records, 6,550 cells, 6.1 rounds | 738,000, 8,770, 7.2 | Not compared |
| `things_that_are_hardly_stronger_than_the_noise` | 1,800 cells | 2,290, with fewer records and rounds | Still 1.000 |

**Tests.** `cells_behind_the_first_scan_spread_further_than_those_in_it` in that file, which had 0.938 before, and `narrow_gaps_of_the_first_cells_do_not_excuse_wide_ones_behind_them` in `crates/nearest/src/stopping.rs`, where 4 of 200 searches stop too early, in place of 117.
