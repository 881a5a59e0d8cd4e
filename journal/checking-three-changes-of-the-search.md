# Checking three changes of the search

A change to what a search reads needs a tester who makes new shapes against it. Three had none: [H452](bugs/H452-one-freak-cell-costs-seconds.md), and [the forecast and the deep probe](lists-and-probes-at-a-billion.md#the-forecast).
A model that had not written them tried 0924171f. It found [W580](bugs/W580-faint-glimpses-of-the-querys-scene.md).

All figures are from `corpus`, with 40 to 150 queries a kind, unless a line says otherwise. `experiments/trial-shapes.patch` applies to 0924171f, and has the shapes, the switches and the trace.

## The hasty look

It acts only where the look is dear. `--rule hasty_look=0` makes that so on any table.

| Shape | Rows | Lowest recall by the usual rule | With `hasty_look=0` |
|---|---|---|---|
| Glimpses of 15 other rarities, strengths and lengths, among 20 to 1,000 stations | 1M to 5M | 0.955 | **0.923**, and 0.942 and 0.949 in two more |
| Three such tables | 16M and 24M | 0.977 | 0.963 |
| Episodes that end by turning to another station | 1M and 3M | 0.997 | 0.997 |
| A dock that is partly in view as some episodes begin | 1M and 3M | 0.985 | 0.985 |
| A few episodes start at the station's very view and wander far | 1M | 0.998 | 0.998 |

More rows alone did not bring the usual rule into play, since these searches then scan more too. Thousands of segments did, on real nodes.

## The forecast

It differs from the old one only with several stripes, which a table gets from about 100M rows on. So it was tried in the corpus alone, with six stripes against one, at 1M rows.
Three tables had stations that differ manyfold in their spread and their number of episodes, one for each metric. A fourth had the wandering episodes. The lowest kind had 0.985 with six stripes and 0.988 with one, and the means differ by 0.001 at most.

## The deep probe

At 1.5M rows the changed line is never reached, even with a low `probed_marks`. The deep probe is cheap enough to go first, and a first probe sees fewer than the 24 ordinary cells that the rule needs.
So the patch makes the deep probe wait, and adds a sample of such cells. The first probe then read about the share of the marks that it does at a billion rows.

| Shape | Thousands of marks, before and after | Lowest recall, before and after |
|---|---|---|
| Captions: a thing along the frames' axes, a gap that all texts share, and wording of their own. The frames' spectrum is steep | 10 to 22, and 5 | 0.975 and 0.975 |
| The same with a flat spectrum | 3 to 20 either way | 0.998 and 0.998 |
| A frame minus its episode, with noise of up to 0.7 of its length | 5 to 16, and 5 to 14 | 0.997 and 0.995 |

No kind lost more than 0.003. But the centroids do more of the work at this size than at a billion rows, so this is weak evidence. **No test of the corpus is known to reach that line.**

## Within `max_distance`

Counts, facets and later pages use none of the three changes. On real nodes, the 20 queries with the worst recall in W580's tables each had the exact count, facet and pages, on all three binaries.

## Why `glimpses:l2` had 0.967

That was seed 7101, for one hit a station. In a trace of seed 7102, all 51 searches that took the closer look had every hit. Of the 149 that stopped by the curve of gaps, 35 lost one or two.
Glimpses give the gaps a longer tail than the fitted one, whose factor was 1.0 to 1.3 in the worst six. With the factor of 1.8 for all searches, the recall was 0.997. So it is the older half of W580, and H452 has no part in it.

| Seed, with 200 queries | 7101 | 7102 | 7103 | 8301 |
|---|---|---|---|---|
| Before W580's fix | 0.967 | 0.980 | 0.970 | 0.978 |
| After | 0.975 | 0.988 | 0.977 | 0.985 |

## The whole corpus

With W580's fix, all 117 cases and `real` ran on the fresh seed 8201, with 500,000 rows, 20 queries a kind, three stripes of two shards and the directory as the ranker. `blends` and the other rankers did not run.
The mean of 3,658 kinds was 0.999. Six had under 0.97, and were repeated with 200 queries.

| Case and kind | 20 queries | 200 |
|---|---|---|
| `scenes:dot`, like a row elsewhere | 0.950 | 0.995 |
| `glimpses`, one hit a station | 0.960 | 0.987 |
| `clips:commits`, a row across a gap | 0.965 | 0.995 |
| `dissolves`, a prompt for a fade of 0.3, one hit an episode | 0.965 | 0.987 |
| `rare-drifts`, other stations | 0.965 | 0.995 |
| `rare-drifts`, two differences | 0.965 | 0.992 |
