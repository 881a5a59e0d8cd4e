# When a vector search stops

This rule was replaced: see [recall by construction](recall-by-construction.md).

Recall@10 has to be 0.95 for each kind of query, on data that nobody tuned for. The cells that this takes run from a dozen
to all of them. A cold search must also choose its cells before it has seen one.

All figures are from the `vector_recall` example (see [docs/vectors.md](vector-clustering.md#columns)): mean recall, and mean cells scanned.
Runs have 100 to 400 queries and one seed. The constants were chosen on these same data sets.

## Earlier rules

The design notes offered a fixed count, `150 √matches` rows, and a distance ratio of 1.25. By their own tables the counts
overspend 75 times on easy data, and the ratio fails (0.72) on segments in arrival order, which is our layout. Neither
was built again here. The first plan was a spread calibrated at build time. It survives only as a starting value, because the
spread belongs to the query: it depends on the query's direction and on its filter.

## The rule

A row beats the tenth-best score only if its residual has at least some cosine with the query's arm. The header gives that
cosine for each cell, at the cell's most favourable radius. The scan measures how the cosines of the rows it sees are spread.
A bell curve then gives each cell's risk, the number of better rows that it should hold. Cells are scanned riskiest first, in
doubling rounds, until the risk that is left is under a tolerance.

The tolerance means about what it says. On 2M rows of episodes:

| Tolerance | 1% of rows | 2% of episodes | Anti-correlated |
|---|---|---|---|
| 0.005 | 0.995 / 769 | 0.995 / 70 | 1.000 / 2,985 |
| 0.02 | 0.978 / 302 | 0.977 / 38 | 0.991 / 1,400 |
| 0.1 | 0.947 / 134 | 0.963 / 22 | 0.963 / 202 |

It now rises from 0.005 to 0.025 as cells are scanned, since recall is cheap while they are few. Padding the spread instead is
far worse: 20% more took an unfiltered search from 24 cells to 511, for no gain.

## What broke it

| Data | Fault | Before | After | Remedy |
|---|---|---|---|---|
| Sentences in segments of 5,000, limit 1 | Tails are heavier than a bell curve's | 0.958 / 226 | 0.993 / 401 | Take the larger of the spreads that the 4th and 8th moments give. The 2nd moment was worse on sentences and dearer on episodes. |
| Clusters of 40 rows, scattered over segments of 5,000 | Ten rows of the cluster make the cut tight, and the other thirty look impossible | 0.877 / 205 | 0.990 / 646 | Widen the spread until the cells that hold the best rows are no surprise. Track at least 8 rows, so that limit 1 has this evidence too. |
| Episodes, `like` with 1% of rows | The example's own episode inflates the spread | 0.990 / 316 | 0.987 / 216 | Cells much nearer than the twelfth do not count in it. |

The second fault is the one to remember. Every real and episode data set passed, and it showed only on data that was made to
break the model. The weakest case left is its neighbour: such clusters in one large segment give 0.971. A cluster's home cell
then holds ten good rows, and nothing hints at the few that were clustered elsewhere.

## Cold

The scan is the same whatever is cached, so that answers are too. At its first miss it predicts the cut from the header, and
asks for the cells that this cut needs, with spare ones.

- A prediction that let no cell count for more than three rows was safe and useless: 280 MB of a 358 MB index, for searches
  that scanned 24 cells.
- The honest prediction is still loose, because the need grows steeply with the cut. At 10M rows it asked for 641 MB where 81 cells
  were scanned. So a wave that only the headers chose is capped, and a search that needs more takes a second wave.
  A cap of 1,536 cells read 41 MB for that search, but gave 32% of those with a 1% filter a second wave. 2,560 gave 66 MB and 8%.
  The cap now [follows the prediction](cold-query.md).
- Sampled residuals along the query alone gave a spread of 0.044 where the scan found 0.065: half an episode spreads along its
  own centroid. The header now holds that lean as well.

## The first pass

Comparing 78,000 centroids at a byte a value reads 20 MB. Their signs are 2.5 MB, so those are scanned, and only the best cells'
centroids are read. More are admitted until the last batch has little risk. Groups of centroids [lost too much recall](cell-directory.md).
So this pass is linear in the table, and is the floor of an unfiltered search.

## Far queries at 768 dimensions

The first run at 3M rows of 768 dimensions gave text prompts a recall of 0.936, where every other kind had 0.997 or more.
Each line is one run of 318 to 423 checked prompts, on three nodes of a busy machine.

| Change | Recall | CPU ms a query |
|---|---|---|
| None | 0.935 to 0.939 | 14 to 16 |
| 16 times the admitted cells; a tenth of the fringe; a fifth of the tolerance; wider bounds | 0.931 to 0.942 | 15 to 19 |
| More risk for cells with a large radius | 0.928 to 0.937 | 15 to 17 |
| The deviation times 1.15, or 1.3 | 0.947, 0.976 | 19, 25 |
| The deviation at least the headers', or 1.25 times that | 0.960, 0.992 | 17, 35 |
| For far queries, at least 1.12 times the headers' | 0.984 | 25 |
| The same, until 512 cells are scanned | 0.976 | 25 |

The first guesses were the rough ranking and mixed cells, and both were wrong. The deviation that a few scanned cells show is
sometimes too small, and the search then stops with nothing to contradict it. The last line is the choice. At 10M rows of 256
dimensions it takes prompts from 0.988 to 0.995 and from 28 to 38 CPU ms; without the limit of 512 cells they cost 68.

The two constants were chosen on these prompts, and the explanation was wrong too. [Hubs](vector-hubs.md) has the real cause.

## Two cases near the promise

New seeds and kinds found two more, each over 200 to 400 queries.

| Data | Fault | Before | After | Remedy |
|---|---|---|---|---|
| 1.5M shuffled frames, anti-correlated | Most matches lean away from the query, so the scan measures two thirds of the headers' deviation | 0.955 / 2,358 | 0.972 / 2,409 | The deviation is at least 0.8 of the headers'. Other kinds scan up to 15% more cells, and most 0 to 5%. |
| Clusters of 40 rows in one segment, noisy queries | The search ends after 12 to 96 cells, with strays of the cluster elsewhere | 0.945 / 394 | 0.982 / 625 | Where the nearest cells are wider than their centroids are long, go on to 384 cells at twice the deviation. |

Half the tolerance gave 0.976 / 2,785 and 0.953 / 479. Widening more readily for surprising winners gave 0.957 and 0.948.
