# Evidence that does not grow by chance

[A search](searching-by-marks.md#how-a-search-chooses-cells) stops when a curve, which it has fitted to its best cells, expects few hits in the others. Two tests could overrule that curve, and each had a fixed threshold.
One was too high for a few blurred frames ([W601](bugs/W601-blurred-frames.md)). Chance reached the other ever more often as a table grew ([H456](bugs/H456-short-vectors-on-billions-of-rows.md)).

Figures are from `corpus` on a busy machine, so counts are surer than times. Those of the options are on the seeds that they were chosen on.

## The rule

The curve is tested on a spread of 48 cells, and on the cells that a probe has led to by leaning towards the query's scene. `crates/nearest/src/refuting.rs` judges both alike.

- Their *surprise* is the chance that as many cells as were tried hold some that lean so far. A probe counts as trying one in 200 of the matching cells, so its threshold rises with the table.
- No cell counts as rarer than 1 in 10,000, since any table has freaks. Neighbouring cells count once, since they are mostly of one episode.
- The search takes the closer look if the surprise is less than a constant times the share of the cells that it has scanned. Looks that chance has caused then add about the same part to the work at any size.

The two tests have different constants, 0.03 and 1.5. The one in 200 was measured at 64 dimensions, and longer vectors meet several times fewer leans.
The rule replaces the hasty look of [H452](bugs/H452-one-freak-cell-costs-seconds.md), its counts of freaks, and the longer tail of [W580](bugs/W580-faint-glimpses-of-the-querys-scene.md). It reads no estimate of time. The second spread stays, for a lone freak of the first.

| Tried | Result |
|---|---|
| No test of the scene | `faint-glimpses:l2` had 0.964 at 3M rows. Without the spread too, it had 0.914 at 12M |
| No cell rarer than 1 in ten million | 1.3% of new vectors took the look at 100M rows. Some rows there really share a direction with the query, and the curve gave them down to 1e-14 |
| One constant of 0.3 for both tests | Faint glimpses in 3,000 segments had 0.970, and 2% of new vectors took the look at 6M rows, mostly for the spread |
| One constant of 0.1 | Those glimpses had 0.963 |
| 1, 2 and 4 for the scene, with 0.1 for the spread | They had 0.971, 0.976 and 0.977, and 1, 3 and 4% of those vectors took the look |
| Testing only after all leads are scanned | `resets` took 5.9 rounds in place of 4.8 |
| The tester's trial, which ignored one lean for each million marks | It had 13 CPU ms and 0.990 at 100M rows, and kept both patches |

## Rows that lean towards the centre

No threshold on their number can serve. Any that a few blurred frames pass sends all far queries of that table through it. But which marks go furthest towards the centre is the same for all queries, and follows from what a mark already stores.
So a mounted shard copies the furthest one in 64, in that order. These are the *inward* marks. With its bearings, each stripe scores the first of them, as many as the matching marks to the power of 0.4, and their cells join the next scan.
[A later entry](local-centres.md) measures that way to nearer centres too.

The search reads up to sixteen times as deep if the later three quarters led to a hit that the ranking would have missed. While under one in 32 is read, a near miss suffices. It takes the look only where that is quicker, or where hits lie at the very end of the copy.

| Tried, at 1M rows unless a line says otherwise | Result |
|---|---|
| Copying the marks that lean furthest for their own length | 0.87 on `blurs`. Blur lengthens a mark as it moves it |
| Copying only those that chance cannot explain | 0.996 there, but 0.935 on `blurred-reference`. The clean table has half as many such marks |
| Letting their cells refute the curve | 39% of new rows of `blurred-reference` took the look, in place of 5%. Inward cells are wide, so the curve's chances for them are far too small |
| Scoring a mark as it is stored | 0.949 for a blurred frame there, at any depth. A stretch's mean goes half as far as the row at the blur's height. Hoping for that row gave 0.98 to 0.99 |
| Scoring them with the first probes | Up to one more round on the clean table. With the bearings it is 0.02 to 0.2 |
| Reading on only after hits | 0.943 on `even-blurs` at 6M rows, with a first read of a twentieth. Near misses gave 0.962 |
| Near misses at any depth | 61% of the mix's `anti-correlated` queries read on |
| No look where such rows are common, as in [W94](bugs/W94-a-prompt-near-the-mean.md) | Recall held at 0.994, but those tables took twice the rounds. So that look stays, where the marks that were stored as leaning so are more than half of the copy |

## On fresh seeds

All 125 cases ran on seed 9301, with 500,000 rows, 20 queries a kind, and the rankers `directory` and `cheapest`. The mean of the 7,742 figures was 0.999, and the lowest 0.970, for a prompt on `faint-stills`. The three tables of real frames had at least 0.989.

| `vector-new`, 64 dimensions, 200 queries | Cells before | After | Took the look before | After | CPU ms before | After | Recall after |
|---|---|---|---|---|---|---|---|
| 6M rows | 2,054 | 1,130 | 8% | 1% | 8.6 | 6.1 | 0.997 |
| 25M | 9,257 | 1,720 | 29% | 1% | 60 | 12 | 0.993 |
| 100M, on the seed of the tuning | 46,930 | 3,075 | 38% | 1% | 354 | 28 | 0.987 |

Cells grew as rows to the power of 1.1, and now grow by 0.36. At 100M rows the median search takes about 10 ms, and the few looks cause much of the mean. Recall there was 0.995 in the tester's run of the release.
It falls towards the 0.97 that the curve allows, since the needless looks found some hits. **Nothing larger was run.**

| Table | Before | After |
|---|---|---|
| `blurred-reference:128` at 20M rows, its lowest kind | 0.896 | 0.981 |
| The same, the mean cells of six kinds | 2,502 | 1,378 |
| `rare-glimpses` at 24M rows | 1.000 | 0.999 |
| The reference mix at 10M rows of 256 dimensions: cells, marks and rounds | 474, 51,800 and 2.27 | 472, 54,900 and 2.27 |

The mix's CPU times of 2.7 to 4.4 ms varied more between runs than between versions. The inward marks add about 0.1 ms to its list.
