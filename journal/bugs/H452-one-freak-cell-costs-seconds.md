# H452: one freak cell sent a query through a billion rows

**Found by** [the run on a billion rows](../billion-at-the-users-rates.md), at a1f476e9.

**How it showed.** Of 4,807 vector queries, 73 took the closer look, which costs 2 to 12 CPU s there and holds up every node for 200 ms at a time. It added 35 hits to their 730, or 0.0007 to the mean recall. That is an upper bound, since those searches had not ended yet.

**Cause.** All 73 had failed the tests of [W142](W142-rows-that-lean-towards-the-querys-scene.md) and [W143](W143-episodes-that-start-alike.md), nearly always by one cell. Its chance by the curve was 1e-4 to 1e-13.
A probe picks that cell from millions, and on so large a table some rows really share a direction with the query. The look costs in proportion to the table, so a rate that was harmless at 3M rows was the largest cost of the mix.

**Fix.** One cell suffices only while the look takes at most sixteen times as long as the search's scans so far. Otherwise two must lean to the scene, or two of the spread. A lone cell of the spread has the test repeated on nine times as many, of which four must lean.

| Tried, on `glimpses` | Recall of one hit a station, at 1M rows | At 16M |
|---|---|---|
| One cell always suffices, as before | 0.967 and 0.983 | 0.970 |
| It never does | 0.950 and 0.943 | 0.953 |
| The same, but the scene is probed again, nine times as deeply | 0.947 and 0.947 | Not run |
| It does if it holds a hit | Not run | 0.953 |
| It does up to four times the scans | Not run | 0.966 |
| **Up to sixteen times** | Not run | **0.970** |

The figures at 1M rows are for cosine and l2, with 30 queries each, and those at 16M have 80. A search that needs the look has scanned much before it fails the test, and one that does not has scanned little.

Six hard shapes at 12M rows, on another fresh seed, have the same mean and lowest recall to three places with the fix and without. The lowest is 0.970. A tester's new shapes then found [W580](W580-faint-glimpses-of-the-querys-scene.md).
On the real nodes, a profile of ten seconds had the look at a fifth of the node's time before, and under 2% afterwards.

**Test.** `a_larger_spread_refutes_the_curve_where_one_cell_may_not` in `crates/corpus/tests/small.rs` holds the recall. No test shows the saving, which needs a table of many millions of rows. [One rule](../evidence-beyond-chance.md#the-rule) has since replaced all of this fix but the second spread.
