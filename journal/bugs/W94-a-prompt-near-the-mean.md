# W94: a prompt near the table's mean misses rows of uneven lengths

**Found by** a model tester, in the fix of [W92](W92-a-flickering-dimension.md) and [W93](W93-short-rows-near-the-mean.md). No release had it.

**How it shows.** The query is the table's mean plus the direction of an object that a few frames show. Each table has 1,200,000 rows of 128 dimensions.

| Table | Recall on one seed, of 25 queries | On another, of 100 | With release 0.4.0, on that other |
|---|---|---|---|
| As in W93, under `l2` | 0.91 | 0.90 | 0.956 |
| As in W92, under `cosine`, with a prompt that is a third as long | 0.78 | 0.949 | 0.991 |

The test's table has a recall of 0.99 if its rows are not scaled.

**Cause.** The residual of each missed row pointed at the query with a cosine of 0.72 to 0.99, because it pointed at the table's centre. A key hopes for 0.35, and the directory goes by a cell's median radius,
which was a third of the row's. Marks cannot find such rows either: each cell has its own way to the centre, so no one direction suits them. Every query that happened to take the closer look found its rows.

**Fix.** A mark now says whether it is *inward*, and each shard counts those. They are 8 to 11% of the marks of these tables, and under 0.002% of those of the reference table or of real frames.
Where they are over 0.8%, a search takes the closer look as soon as its last hit lies at 0.85 of the centre's distance or beyond. That also spares it the ever longer lists that it used to ask for.

| `corpus --rows 1200000 --segment-rows 50000 --ranker cheapest`, 50 queries | Recall before | After | Rounds before, in the mean of six kinds | After |
|---|---|---|---|---|
| `short-exposure:l2`, the mean and a prompt of 0.6 | 0.900 | 0.994 or more | 10.0 | 5.1 |
| `short-flicker`, the mean and a prompt of 0.2 | 0.932 | 1.000 | 10.3 | 5.3 |

| Tried | Result |
|---|---|
| Judging by the scanned cells how far their best rows get from their keys towards their bounds | The median was 0.03 to 0.21 on these tables, and as much on easy ones. The first cells are mostly single outliers |
| The look for remote queries alone | With a prompt of 0.6, the query mostly did not count as remote, since some short rows lie nearer to it than the centre does |
| A share of 0.1% | `reference:l2:lengths`, whose lengths differ by a tenth, has 0.4%. There 97% of the new rows took the look, and no kind has under 0.973 without it |
| Counting only stretches that have gone a quarter of the way to the centre | That table had 0.1%, but `flicker` had even less |
| The look in place of the longer tail of [W92](W92-a-flickering-dimension.md) | 0.950. The look's own keys err alike, so it needs that tail too |

The corpus did not show the bug at first. Its episodes have 200 frames, which are cut into a cell of short rows and one of long rows.

**Tests.** `test_a_prompt_that_is_added_to_the_mean_finds_short_rows_with_its_object` and `rows_that_lean_towards_the_centre`.
