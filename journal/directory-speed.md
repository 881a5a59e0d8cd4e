# The directory's speed, and the hits that it lost

## The problem

At a billion rows [the directory of cells](directory-of-cells.md) took about 16 CPU ms of a query, where its prototype had taken 4.5. Prompts reached a recall of only 0.943 to 0.957.
A cluster showed neither the directory's stages nor which stage lost the hits.

All times here are CPU ms from [`directory_cost`](#speed-and-recall-in-release-030), on a machine with 32 virtual cores and a load of 60 to 200. Equal runs differed by a fifth and more,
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

## Speed and recall in release 0.3.0

One command measures the directory alone, with the product's trainer, writer and search:

```sh
cargo run --release -p lakepin-cells --example directory_cost -- /dev/shm/billion --rows 1000000000 --half 2 --threads 4
```

It cuts the sandbox's episodes into cells as the builder does, and takes each centroid from eight frames. To find the true hits, it scores the real rows of every cell that may hold one,
going by the cell's exact centroid. That misses a row only if its offset towards the query is over five standard deviations. The first run takes about an hour of CPU time and keeps 4 GB in the folder, and later ones take seconds.
`--vectors curved` and `--dimensions` choose another table, and `--unseen` draws the queries from scenes that the table lacks.

The figures are those of release 0.3.0. The times are CPU ms for all stripes together, with the sets in memory, on a virtual AMD EPYC (Zen 5) that other work kept busy. They vary by a fifth from run to run.
The column "Limit" is the least time that the hardware allows. It counts the memory that a stage must read, at 1.7 ns for a streamed line of 64 bytes and 6.5 ns for a scattered one.
The mix weighs each kind by its share of the reference mix, and counts nothing for queries that do not use the directory.

### A billion rows of 256 dimensions

The directory has four stripes and three levels. Each kind has 100 queries. The last two columns give the share of the true top ten whose cells are in the head and in the whole list.

| Kind | CPU ms | Limit | Thousand entries | Cells in the head | Cells listed | Hits in the head | Hits listed |
|---|---|---|---|---|---|---|---|
| `typical-like` | 5.0 | 1.5 | 74 | 3,200 | 10,000 | 0.985 | 0.991 |
| `typical-values` | 5.4 | 1.6 | 100 | 3,600 | 11,000 | 0.985 | 0.991 |
| `vector-own` | 5.3 | 1.1 | 441 | 260 | 1,500 | 1.000 | 1.000 |
| `vector-new` | 5.8 | 1.2 | 496 | 620 | 4,200 | 0.997 | 0.999 |
| `broad-filter` | 6.3 | 1.8 | 424 | 1,000 | 6,000 | 0.988 | 0.992 |
| `narrow-filter` | 3.2 | 0.6 | 21 | 430 | 2,700 | 0.995 | 1.000 |
| `correlated` | 3.8 | 0.9 | 145 | 440 | 2,700 | 0.997 | 0.998 |
| `anti-correlated` | 7.6 | 2.4 | 393 | 1,600 | 6,600 | 0.965 | 0.990 |
| `prompt` | 48.2 | 12.1 | 9,961 | 1,300 | 19,000 | 0.989 | 1.000 |
| `time-window` | 4.6 | 0.7 | 73 | 600 | 3,200 | 0.988 | 0.988 |
| `rare-prompt` | 48.7 | 12.5 | 9,961 | 300 | 14,000 | 0.997 | 0.998 |
| `rare-like` | 31.7 | 7.8 | 6,188 | 270 | 6,800 | 0.997 | 1.000 |
| **The mix** | 6.7 | 1.8 | 688 | 1,900 | 7,100 | 0.987 | 0.993 |

| Stage of the mix | CPU ms | Limit |
|---|---|---|
| Combining the sets | 0.34 | 0.03 |
| Ranking the groups | 0.88 | 0.17 |
| Picking the matching entries of the best groups | 1.34 | 0.36 |
| First layers | 3.13 | 1.03 |
| Second layers | 0.67 | 0.23 |
| Tallies and the list | 0.38 | None |

With `--vectors curved --deviations 7 --queries 64`, the mix took 6.0 ms. The lists held 0.967 of the true hits of new frames, and at least 0.984 of every other kind's.
With 40M rows in one stripe it took 0.6 ms, and the lists held at least 0.998.
With 880M rows of 768 dimensions in one stripe and 48 queries of each kind, it took 5.9 ms, and the lists held at least 0.985.

### Thirty billion rows of 768 dimensions

Such a table has 34 stripes. Only the equivalent of one was built: 880M rows, with 8.8M entries. It is searched as one of 34, with queries that are drawn for the whole table, and its costs are multiplied by 34.

```sh
cargo run --release -p lakepin-cells --example directory_cost -- /dev/shm/stripe --rows 880000000 --times 34 \
  --dimensions 768 --segment-rows 1000000 --queries 48 --stripes 1 --levels 2 --shards 2 --threads 4
```

| Kind | CPU ms | Limit | Million entries | Cells in the head | Cells listed |
|---|---|---|---|---|---|
| `typical-like` | 110 | 25 | 1.3 | 22,000 | 52,000 |
| `typical-values` | 97 | 20 | 0.4 | 26,000 | 53,000 |
| `vector-own` | 150 | 32 | 12.4 | 26,000 | 120,000 |
| `vector-new` | 110 | 22 | 4.0 | 33,000 | 140,000 |
| `broad-filter` | 140 | 30 | 9.1 | 43,000 | 130,000 |
| `narrow-filter` | 120 | 33 | 0.2 | 4,500 | 14,000 |
| `correlated` | 92 | 16 | 1.3 | 14,000 | 54,000 |
| `anti-correlated` | 200 | 56 | 8.5 | 18,000 | 68,000 |
| `prompt` | 1,700 | 410 | 298.1 | 4,700 | 49,000 |
| `rare-prompt` | 1,900 | 500 | 298.1 | 260 | 16,000 |
| `rare-like` | 1,300 | 300 | 230.8 | 44,000 | 250,000 |
| **The mix** | 190 | 44 | 19.1 | 19,000 | 56,000 |

The directory alone thus misses the target of 100 ms for a whole query. Remote queries take about half of the mix's time, and ranking 3M groups a quarter.

- For nearly every query, the scene that it was drawn from lies in one of the stripes that were not built. A real coordinator would cut the head short on that stripe's reply, so the heads of unfiltered queries are far too long here.
- For the same reason, recall at this size is not known. The sample's best row, which ranks about 34th in the whole table, was in the list for 0.73 to 1.0 of the queries of a kind.
- A real stripe has about six times the regions to rank, and about one query in twenty would also scan the outliers. Time windows were not timed.
