# W226: recall was 0.80 where segments ranked tight cells behind wide ones

**Found by** a model tester, at bb048b95.

**How it showed.** A table held the joint states of left arms, right arms and a two-armed robot at rest, padded with zeros to one layout. Left arms' states sought the other robots.
Recall was 0.80 to 0.93, and up to a fifth of the queries got none of the true ten. `verify` passed. The same rows in many segments, which the directory of cells ranks, had no fault.

**Cause.** A key hopes for a row that leans to the query, in proportion to its cell's radius. So the right arms' wide cells filled the ranking, although they do not vary along the query at all, and their gaps told the search to stop.
The hits lay in tight cells behind the ranking's end. [W99](W99-tight-cells-behind-wide-ones.md) and [W118](W118-tight-cells-beyond-a-wrong-guess.md) had taught only the directory to name those.
[W111](W111-tight-cells-on-small-tables.md) had covered the segments by two signs of trouble, and these queries showed neither. The corpus ran only the directory unless it was told otherwise.

## The safeguards of both rankers

| Safeguard | A stripe, before | Segments, before | Now |
|---|---|---|---|
| Names cells that surround the query | Yes | Yes | The same, by `Move` |
| Names tight cells wherever they rank | Within a guess | No | Both. Segments add the 256 least plain keys to 1,024 keys |
| Scans a named cell whose floor beats the last hit | The floor had only the codes' error | Only if its plain key did | One `floor_margin`, which also grants a tight cell its whole hope |
| Notices such cells behind the list | By its last quarter, and only with marks | By its last quarter's plain keys | Each gives a bound for all unnamed cells, and one test uses it |
| Allows for the error of a centroid's first bits | Some doubt, and more for a remote query | 1.5 deviations, and 3.3 under dot or in a look | Segments always allow 3.3. This one is not shared. Giving the directory 3.3 changed no recall in [three trials](../prompts-on-long-vectors.md) |
| Gives way where rounding blurs the order | Hands over to the segments | Scans those cells | The same |
| Samples cells behind the scan, tests a spread, probes marks, is stricter with remote queries | In the search | In the search | The same |
| Scans wide and outlying entries of unopened groups | Yes | They have no groups | The same |

**Fix.** `crates/nearest/src/named.rs` turns the segments' reply and each stripe's listing into one form: cells with keys and floors, and a bound for the cells that were not named. `CellRanking::merge` knows only that form.
No search ends while any cell's floor beats its last hit. A floor lies before the plain key by the ranker's error and by the cell's hope, of which it gets at most half of a usual cell's.
That replaces two tests of plain keys and the directory's own test.

## What it costs

These are means of the reference mix at 48M rows of 768 dimensions, with 100 queries a kind (`corpus reference:768 --rows 48000000 --segment-rows 1000000 --shards 5 --ranker directory`). Recall is the same for the lowest kind, 0.990.

| | Entries | Listed | Scanned cells | Rows | Blocks of the second layer | Rounds |
|---|---|---|---|---|---|---|
| Before | 43,214 | 3,290 | 624 | 24,090 | 60 | 2.88 |
| The bound, with a stripe that looks one deviation beyond its guess | 44,451 | 3,708 | 632 | 24,013 | 60 | 2.92 |
| **With two** | 42,991 | 3,231 | 624 | 23,980 | 60 | 2.87 |

In three alternating pairs on a busy machine, it took 8.9, 9.6 and 9.1 CPU ms before, and 10.0, 9.6 and 8.8 after. With a third of 12M rows uncovered, an earlier form of the fix scanned 751 cells in place of 760.
Its one run took 11.9 CPU ms in place of 10.7, so the segments' wider margin may cost a tenth there. The hard shape pays more: `arms` scans 3,600 of its 4,800 cells in place of 2,700.

| Tried | Result |
|---|---|
| Asking for a longer list before the marks are followed, by the greatest error of any listed cell | A third more listed cells and 0.08 more rounds for the mix |
| Granting 0, 0.3 or 0.5 of a usual hope | The same work for the mix within 1%, so it is 0.5 |
| Deleting W111's early look | Recall holds without it, and the mix at 3M rows scans 309 cells in place of 370. But three hard cases exceed their limits on work, one by 70%. It stays, as a saving |
| Taking the look whenever it costs less than the leads, for any ranker | Two other cases exceed their limits |
| Leaving out the sample of 16 plainest cells | 2% fewer cells for the mix. It was not tried on the hard cases, so it stays |

## The corpus

It now runs each case through the directory, the segments with marks, the segments alone, and a directory that lacks every third segment.
It has this shape as `arms` and `no-left-arms`, on which the old search had 0.92 to 0.94. The old search had 0.86 on `rare-rests` and 0.97 on `padded-arms`, and passed `noisy-rests` and `restless`.
Three more were made against the fixed search: `shaky-rests`, `blocks` and `gaits`. With 600,000 rows and 30 queries, the hard kinds of all three had 1.000 under every ranker.

All 116 cases then ran with 500,000 rows, a fresh seed each (6301 to 6416), all four rankers and only 10 queries a kind. The mean recall was 0.999. Of 14,456 pairs of a kind and a ranker, 11 had under 0.97, and were repeated with 100 or 200 queries.

| Case and kind | Ranker | 10 queries | Repeated |
|---|---|---|---|
| `arms:512`, left arm | Directory | 0.90 | 0.964, and 0.997 with the fix of [W247](W247-the-error-of-codes-beyond-the-head.md) |
| `homes-100`, mean of 20 rows | Segments | 0.96 | **0.964, as at bb048b95.** It was not traced |
| `homes-3`, 2% of the rows | Directory, mixed | 0.94, 0.96 | 0.973, 0.983 |
| `reference`, rare prompt | Mixed | 0.94 | 0.975 |
| `glimpses`, other stations | Cheapest | 0.94 | 0.982 |
| `scenes:768`, row across a gap | Directory, mixed | 0.90 | 0.985, 0.990 |
| `reference:768`, two differences | Mixed | 0.95 | 0.992 |
| `rare-drifts`, four models | Directory, cheapest | 0.91 | 0.995 |

Ten queries can hide a kind that has 0.95, so this is a weaker check than earlier ones with 30.

## `verify`

All its queries lay near rows that could be hits. It has two more kinds. One takes the label that tells most about the vectors, and seeks rows of its rarest values among all other values. The other is a random direction along the axes on which rows move least.
With the old search, the first had 0.93 and 0.80 on the tester's table with left arms, in two seeds. The second had 0.93 and 0.96 on the table without them. So `verify` failed in three runs of four: 30 queries can miss a fault of this size.

**Tests.** `tight_cells_behind_wide_ones_that_do_not_vary_along_the_query` in the corpus, whose case had 0.86 before. The test of the same name in `tests/test_hard_vectors.py` has two tables, of which bb048b95 fails one with 0.91.
