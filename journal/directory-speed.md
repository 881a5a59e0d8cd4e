# The directory's speed, and the hits that it lost

## The problem

At a billion rows [the directory of cells](directory-of-cells.md) took about 16 CPU ms of a query, where its prototype had taken 4.5. Prompts reached a recall of only 0.943 to 0.957.
A cluster showed neither the directory's stages nor which stage lost the hits.

All times here are CPU ms from [`directory_cost`](../docs/cell-directory.md#speed-and-recall), on a machine with 32 virtual cores and a load of 60 to 200. Equal runs differed by a fifth and more,
so small gains are judged by their stage and by the entries counted. The table is the gaussian one of a billion rows and 256 dimensions, in four stripes and three levels, unless a line says otherwise.

## The benchmark

Passing all rows through the real builder and a full scan took 30 µs a row, which is too slow for a billion. Cells are now cut by a model of the builder, and only the rows that may be hits are made.
At 16M rows the model gave 159,487 cells for the builder's 159,413, and the mix's entries and list lengths agreed within 1%. Only one cell in twenty has 16 rows or fewer, not the quarter that we had assumed.
The old code took 13 to 16 ms in it, as on the cluster.

Its truth leaves out rows that lean to the query by over five deviations. The next section suggests that prompts have such hits, so it may flatter the cells' keys for them.

## Where prompts lost their hits

| Change, for 200 prompts | Entries | True hits listed |
|---|---|---|
| None | 3.8M | 0.973 |
| A list 2.4 times as long | 3.8M | 0.974 |
| A margin on the first layer | 3.8M | 0.974 |
| No pass over the outliers | 3.5M | 0.973 |
| A stop five times as strict | 6.8M | 0.996 |
| All groups | 10M | 1.000 |

So the stop alone lost them. On bell curves a twentieth of the groups should have done, and we first blamed the groups' codes. With better groups the same rule fell to 0.90.
A trace showed why: some hits were the best entries by far, in groups as poor as the median, and half of all hits lay in one stripe.

The generator takes each direction from 2²⁰ slices of one pool, so a few of 5M episodes get the very direction that all prompts share. Of the 2,000 true hits, 1,597 lay in 24 such cells.
Shorter motions that get it last only a few frames, and the benchmark's truth cannot see most of them.
Real models of texts and images are known for such *hubs* too, so we left the generator alone. No rule that looks at what it has found can foresee them.

| Rule for a remote query | Entries | True hits listed | Verdict |
|---|---|---|---|
| The late share, extrapolated by a bell curve over the groups left (replayed on traces) | 2.5M | 0.961 | Lost |
| Outliers first, then all groups in which a strongly leaning entry would beat the cut | 5.5M to 8.3M | 0.998 | No faster than all: three times the second layers, and a constant that fits these hubs |
| All entries | 10M | 0.998 to 1.000 | Chosen. It costs about as much as the old 38% and the outliers did |

Remote queries are 5.5% of the mix, and now take 40% of the directory's time. Frames of a scene that the table lacks have the same trouble, and are not remote.
At 768 dimensions their lists held 0.86 to 0.92. A stop four times as strict for queries with no near group gave 0.90 to 0.93, and ten times gave 0.91 to 0.96 for twice the entries or more. We took the first.

## The stop for other queries

Rules were replayed on traces of every step. A field gives the hits kept and the thousands of entries.

| Rule | Typical, by values | New frame | Farthest site |
|---|---|---|---|
| Late share of 2.5% (the old rule) | 0.999 / 161 | 1.000 / 974 | 0.993 / 451 |
| 5% | 0.998 / 97 | 1.000 / 617 | 0.981 / 394 |
| 10% | 0.983 / 56 | 1.000 / 454 | 0.957 / 279 |
| 400 witnesses in place of 100, at 10% | 0.989 / 66 | 1.000 / 485 | 0.943 / 344 |
| The late share times a bell curve's ratio of the rest to the late groups, at 4% | 0.992 / 73 | 1.000 / 522 | 0.988 / 141 |
| The bell curve's share of the rest alone, at 4% | 0.991 / 73 | 1.000 / 529 | 0.980 / 267 |

The models only helped the farthest site, where the traces ended before the last groups and so flatter them. The plain rule stayed, at 6%.

## Each change

| Change | Gain by itself |
|---|---|
| Kept sets are shared, and intersected in one pass | Sets from 0.54 to 0.43 ms, which is within the noise |
| Picking, the choice of groups and the second layer work on 16 lanes | The mix from 13.1 to 9.2 ms |
| Groups of two layers, more regions for entries that fit badly, and readier founding of groups. These were built together | At the old stop, new frames scanned 10% fewer entries, prompts 38% and typical queries the same. Ranking costs 0.2 to 0.4 ms more. We had hoped for a factor of three |
| Labels know their rows | The head of a typical query held 0.995 of the hits in place of 0.98, at twice the length |
| The stop at 6%, from 8√G groups in place of 12√G | Typical queries from 150,000 entries to 76,000, and new frames from 1.2M to 640,000 |
| A query is odd only if no stripe has a near group | New frames from 620,000 entries to about 500,000. Before, the stripes without the query's scene scanned their outliers |
| Codes are read in blocks of 128, with the stride known to the compiler | First layers a fifth faster. One long loop had waited on its own results |
| Tallies are extended and not made again | From 0.85 to 0.45 ms for a typical query |
| The outliers' first layers are copied side by side when a shard is mounted | About 40 bytes streamed for each, in place of 1.5 scattered lines. It was not timed alone |
| All together, three runs each, alternately | From 15.3, 13.1 and 13.8 ms to 7.4, 7.3 and 6.8 |

## What failed

| Trial | Result |
|---|---|
| One stripe in place of four | 12% fewer entries for the mix, 20% for typical queries and half for own frames. Not worth 4.7 GB on each owner's disk |
| Groups of 170 entries in place of 96 | Ranking and picking fell as much as scanning rose, and two kinds fell below 0.98 |
| Second layers for only the best groups, three times as many as are scanned | Ranking took 2.9 ms in place of 1.0 for a typical query. It scans a fifth of the groups at the old stop, and scattered lines cost four times as much |
| Prefetching from 48 to 384 codes ahead, or into the second cache | Nothing above the noise |
| A margin on the first layer, at 256 dimensions | No recall, on either generator |
| A stripe looks for just its share of the hits | A fifth less time, but the farthest site fell from 0.982 to 0.968 |
| Weighing cells by whether most of their rows match | Not built. On paper it saves 20 to 28% of the cells |

## Principal axes

With 880M rows of 768 dimensions in one stripe, and 48 queries of each kind:

| First layer | The mix | Prompt | Hits listed: prompt, `like` a rare event, farthest site |
|---|---|---|---|
| All 768 signs | 10.3 | 95 | 1.000, 1.000, 0.996 |
| 256 principal axes | 5.2 | 40 | 0.938, 0.946, 0.954 |
| With a doubt of 1 | Not run | 54 | 1.000, 0.981, 0.998 |
| With 1.25, as chosen | 5.9 | 48 | 1.000, 0.985, 0.998 |
| With 2 | Not run | 73 | 1.000, 1.000, 0.998 |

The tests' reshaped tables were also run once at 512 dimensions and 800,000 rows, and all kept a recall of 0.99 but one. With one dimension of noise from 0 to 1,000, 72 queries reached 0.935 with the axes
and 0.940 without. All groups are scanned at that size, so the cells' keys or the list's length lose those hits. That is not fixed, and the old code was not run on it.

The doubt was chosen on the queries of the table above. For thirty billion rows the axes took the mix from 266 and 365 ms, in two runs, to 186. The prototype took 46, with stripes that stop together,
groups of 32 bytes and no full pass for prompts.

## What is left

The mix takes 3.7 times its limit. On this busy machine a plain loop streamed 17 to 26 GB/s, the scan of first layers 11 to 12, and the limit assumes 37. The profile of a typical query is flat.

- Ranking reads 8 MB of groups at a billion rows, and 470 MB at thirty. Groups need no bits beyond the principal axes. At thirty billion rows, half of the regions could probably stay closed.
- The stripes that lack a frame's scene scan about 130,000 entries each for hits that cannot win. They hold the whole tree, and could see that another stripe has a much nearer group. That is safe only without a filter.
- Concurrent remote queries could share one pass.
- On the curved generator, one new frame in 64 had all its hits in a cell that ranked behind 10,000 others, with all groups scanned. A cell's key cannot see rows that lie on a line towards the query.
