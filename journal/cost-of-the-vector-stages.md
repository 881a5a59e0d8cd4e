# What the vector stages cost

With the marks, the mix at 40M rows took 0.42 times the CPU of release 0.4.0, and the aim is a quarter. This entry is about the work inside the stages: lists, probes, scans and the coordinator's choices.

The figures come from the corpus's reference table, with its segments dealt to four holders and 100 queries of each kind. Means weigh the kinds as the mix does. The machine's load was 30 to 350, so counts come first.

## Where the time goes

| A typical query at 40M rows | Work | Share of its stages | Limit, ms |
|---|---|---|---|
| The list, with the bearings | 12,000 entries, of which 4,400 are listed | 17% | 0.1 |
| The probe | 79,000 marks | 17% | 0.26 |
| The filter and the word | 1,700 named cells | 16% | 0.05 |
| Centroids and signs | 760 cells that have a match | 21% | 0.05 |
| The second layer | 190 blocks of 2.2 KB | 9% | 0.2 |
| The coordinator | | 16% | Next to nothing |

The shares are from before the changes below, and the limits are arithmetic at 6.5 ns a scattered line. The stages took 2.7 to 3.8 ms in one process, so about five times their limit, and no function had a tenth of that.
On four nodes with 6M rows, the stages were 3.3 of a typical query's 8.1 CPU ms. Calls and the row fetch took the rest.

## What each change gains

| Change, after those above it | Typical: rounds, calls, blocks | Prompt: cells, blocks | The mix: calls, blocks |
|---|---|---|---|
| None | 2.88, 9.5, 223 | 3,935, 4,948 | 8.8, 446 |
| A second scan skips the rows that the first refined | 2.88, 9.5, 162 | 3,936, 3,962 | Not run |
| The first bar lies 0.6 deviations behind the likely last hit | 2.50, 7.9, 186 | 3,087, 3,909 | Not run |
| A search with few gaps stops unless a late cell could hold a hit half way to its bound | The same | The same | 7.6, 396 |

No recall moved. The last change took `vector-own` from 2.53 rounds to 2.00, and at 2M rows from 4.0. It had gone on until 24 cells were not ruled out by their radii, although none came near.
Sorting a ranking by bins, and fewer look-ups, took the coordinator from 1.0 to 0.63 times the time of the list, which did not change.

| The bar's lead, in deviations | -0.5 | 0 | 0.3 | 0.6 | 1 | No bar |
|---|---|---|---|---|---|---|
| Typical: calls | 10.0 | 9.5 | 8.7 | 7.9 | 7.5 | 7.5 |
| Typical: blocks | 161 | 162 | 170 | 186 | 238 | 312 |

With the true last hit as its ceiling, a typical query would read 116 blocks and a prompt 2,727. So no guess can gain much more. The lead was not measured on 32 nodes, where a loose bar costs more.

## What did not pay

| Idea | Result |
|---|---|
| Twice the allowed loss in cells, and a shorter head | 6% less by a model of the counts. Anti-correlated filters fell from 0.990 to 0.979 |
| Four times that loss | 12% less, and 0.969 |
| Shorter lists for thin matches, or a first scan of 64 or 128 cells | Typical queries took 3.3 to 4.0 rounds, and scanned as many cells |
| Prefetching into the second cache, or further ahead. A loop of its own for cells that match whole | Within the noise |
| A narrower margin for the signs of late cells | Not built. By arithmetic it saves 4 to 6% of the mix, and far queries share their errors |

## Ten times the rows

These have 64 dimensions, segments of 2M rows and 60 queries a kind. Times are of the stages alone.

| 10M and 100M rows | Cells | Blocks | Calls | CPU ms |
|---|---|---|---|---|
| The mix | 1,070 and 3,730 | 925 and 2,125 | 8.6 and 10.8 | 4.8 and 15.9 |
| Typical | 810 and 2,880 | 264 and 654 | 8.6 and 11.2 | 3.1 and 12.0 |
| A prompt | 6,177 and 24,163 | 9,242 and 21,971 | 15.5 and 13.6 | 30 and 92 |

The cells grow as rows^0.55, since at 64 dimensions many hits are near by chance. A whole query doubles only while its fixed costs are larger than its stages at 10M rows, so cheaper calls make that ratio worse.

## Interleaved streams

A cell has about ten stretches however short it is, because a random walk looks the same at every scale. So the short cells of 6,667 streams had twice the marks, and the index took 25.3% of the raw bytes.
Their drift is now cut as if it went on for 100 rows, or three times as long. The noise of single frames is left out of that, so a conveyor's things keep their own marks.

| `bench/sizes.py --rows 4000000` | Index | CPU ms, two alternating runs | Recall, of 251 answers |
|---|---|---|---|
| In order | 20.4% | 7.4, 7.0 | 0.999 |
| `--streams 6667` | 22.7% | 6.1, 8.4 | 0.998 |

## Other tables and queries

All 83 cases of the corpus were run at 500,000 rows, with 30 queries a kind and 4 on `switch:l2`. Seed 101 found [W99](bugs/W99-tight-cells-behind-wide-ones.md), [W100](bugs/W100-near-ties-within-groups.md) and
[W101](bugs/W101-the-luckiest-of-many-ties.md). On seed 102, the lowest recall of about 2,760 kinds was 0.970. Seed 103, with `--ranker cheapest --stripes 2`, found [W111](bugs/W111-tight-cells-on-small-tables.md). A field below gives the thousand records that a query scores.

| The reference table | Lowest recall | Typical | A new frame | A prompt |
|---|---|---|---|---|
| As it is | 0.980 | 5 | 49 | 78 |
| 768 dimensions | 0.990 | 5 | 54 | 92 |
| `dot`, with varied lengths | 1.000 | 10 | 39 | 151 |
| 6,667 streams | 0.993 | 7 | 42 | 61 |
| Shuffled | 0.993 | 15 | 471 | 576, with the closer look |
| A third deleted | 0.987 | 5 | 38 | 69 |
| Small commits | 0.997 | 5 | 52 | 87 |
| Relabels | 0.983 | 5 | 52 | 85 |

- At 40M rows, a top 100 has a recall of 0.993 or more, and scans 11 times the cells of a top 10 for a new frame. One hit an episode has 0.999, and reads about 48 true vectors.
- Differences of rows have 0.995 or more there, without the closer look. Their probes go as deep as a fixed chance demands, so a fiftieth of the usual share changed nothing. Lists as for 30B rows were not built.
- The classifier's rows, as prompts, have 0.997 or more on the real frames and on their blends. On the blends, nine in ten take the closer look.

## Texts are still scanned whole

Their cells are mixed, so all of them surround the query. The marks would find those hits, since a query's residual from the centre is nearly its residual from such a cell. The next step is to pass over a
surrounding cell if a probe had a good chance at the cosine that a hit in it would need.
