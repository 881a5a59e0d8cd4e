# Clips by example

## Problem

In a model's trial, the mean of a clip's frames found 71% of the ten best episodes, and the right moment in 53%. A clip's score is the mean exact distance of its rows from the example's, row by row. The target was a recall of 0.95 for the CPU time of five searches. Release 0.6.0 tried that with the rules of the next sections, and missed the recall. Today's rule is [a proof](#stopping-on-a-proof), and has given up the five searches.
An episode's rows may lie in any number of segments, so no segment can score a clip alone.

## Options

Only the chosen one was built. The others were rejected by estimate.

| Option | Outcome |
|---|---|
| A search for each row of the example, with votes for aligned starts | 30 searches for two seconds |
| Read the true vectors around each hit of a few searches | About 5,000 rows from Parquet, and the best clip of an episode need not lie at its nearest row |
| An index of clips | It would need one for each length |
| Rank the groups by ordinary searches, bound every clip of the first groups by the rows' codes, and read only the contenders | Chosen |

The segments send each row's gap from each row of the example, and the coordinator adds them along the group's order. `exact` is the same with certain bounds and every group.

## How many groups

A study in NumPy ranked the episodes by their nearest row to the means of one to four pieces of the example. It used 30 examples of each length, on DROID's 44,263 frames and on a million from a copy of the sandbox's model. These are the recalls at the given number of groups for each search.

| Rows of the example | Searches | DROID: 20 groups | 30 | 60 | Generated: 20 | 30 | 60 |
|---|---|---|---|---|---|---|---|
| 30 | 1 | 0.97 | 1.00 | 1.00 | 0.95 | 0.99 | 1.00 |
| 30 | 4 | 1.00 | 1.00 | 1.00 | 0.99 | 1.00 | 1.00 |
| 100 | 1 | 0.82 | 0.93 | 1.00 | 0.81 | 0.91 | 0.99 |
| 100 | 4 | 0.94 | 0.99 | 1.00 | 0.95 | 0.98 | 1.00 |

I had expected to need several pieces. One deeper search does as well, for less. But the mean alone can mislead: episodes that stand still near it fill its list, and hide true copies of a clip with much motion. So a second search is for the first row, which is also the one that the filter tests.

No fixed depth suits all data. A search goes three times as deep while more than one of the eleven best clips comes from late in the lists, up to three times. The first rule was too careful, and the searches turned out to be most of the cost. A second study, with 40 examples and a guessed cost in brackets, gave:

| Rule | DROID, 30 rows | Generated, 30 rows | Generated, 100 rows |
|---|---|---|---|
| 33 groups each, the later half is late, and both go deeper | 1.000 (131) | 0.997 (144) | 0.985 (226) |
| 33 and 11, the last third is late, and only the one that found those goes deeper | 0.997 (83) | 0.990 (94) | 0.967 (125) |
| 22 and 11, the last quarter is late, and depths double | 0.987 (80) | 0.975 (80) | 0.887 (88) |

The second was chosen, and the mean's first search is deeper for examples of 64 rows or more. Both its idea of late and its cap proved [too lax](#when-to-stop).

LeRobot's datasets each number their episodes from 0, so a group may have several columns. A vector search can therefore now keep the best row of each combination. With one column alone, the example's own episode would have hidden those of the same number elsewhere.

## When to stop

Neither study had a filter, or rows that tell little of their neighbours. Those gave recalls of 0.90 ([W550](bugs/W550-clips-stop-while-their-lists-still-give.md)) and 0.5 ([W501](bugs/W501-a-cap-ended-the-search-for-clips.md)).
A third study had 8,000 episodes of 20 rows, whose noise was 0.4 or 0.8 of the centres' spread, and 120 examples of 2 to 6 rows. Its searches were exact, and it still had the cap. The groups that were asked for in all are in brackets.

| A group is late from | First depth | Noise 0.4, all rows | 10% of them | Noise 0.8, all rows | 10% |
|---|---|---|---|---|---|
| Two thirds of the list | 33 | 0.995 (63) | 0.932 (83) | 0.898 (156) | 0.810 (236) |
| The same | 99 | 1.000 (110) | 0.988 (117) | 0.949 (155) | 0.886 (254) |
| Half | 33 | 0.997 (92) | 0.966 (156) | 0.953 (280) | 0.921 (538) |
| A third | 33 | 1.000 (146) | 0.993 (272) | 0.988 (501) | 0.970 (840) |
| A quarter of the way from 11 to the end | 33 | 0.997 (91) | 0.963 (214) | 0.970 (571) | 0.960 (901) |
| The same | 66 | 1.000 (98) | 0.986 (243) | 0.983 (541) | 0.982 (1,236) |

A deeper start alone only moves the failure to noisier rows. A third is safe, but the eleven best clips fill a third of the first list, so smooth episodes asked for 120 groups where 48 do. The last rule is chosen, with 33 groups at first, or 66 under a filter or words.

**Recall has cost time.** On 4M of the sandbox's frames, the median CPU time of an example of 30 rows rose from 165 to 272 ms, and under a filter from 119 to 167. That of 8 rows stayed at 158. Five answers in 21 changed, both with the filter and without.
The tester who found W501 then had 0.975 to 1.000 on new seeds. Among 12,000 episodes of one scene a query took 5 to 7 CPU seconds, since it scored most of them.

## Stopping on a proof

That rule failed too ([W600](bugs/W600-clips-by-example-stop-early.md)). It watched only the groups in two lists, and a brief event shows neither in an example's mean nor in its first row. No rule of that kind can know what its lists leave out.

Now each distinct row of the example has a list of the groups with the nearest rows, and every listed group is scored. A list's *floor* is the score of its last group. A group in no list scores at least the mean of the rows' floors, under every metric.
The lists triple until that mean reaches the score of the page's last hit. Each hit is then due in at least one list, so clips have the recall of ordinary searches. Only the first row's list takes the words and the whole filter. The others take those parts of the filter that test only `by`, as most tests of a joined table do.

A study in NumPy compared rules on the testers' tables, with about 100 examples each, and 20 on the largest. Each cell is the study's recall with exact lists, its searches, and the groups that it scored.

| Table (groups) | The rule of 0.6.0 | A list for each row | One for each of eight bunches of rows |
|---|---|---|---|
| A brief fall (2,000) | 0.045, 2, 38 | 1, 30, 274 | 1, 8, 20 |
| Stirring (1,000) | 0.80, 6, 719 | 1, 124, 547 | 1, 32, 471 |
| Wiping (3,000) | 0.76, 7, 1,523 | 1, 62, 578 | 1, 32, 517 |
| An event (20,000) | 0.05, 3, 91 | 1, 41, 707 | 1, 29, 896 |
| Any moment (20,000) | 1, 3, 73 | 1, 51, 650 | 1, 44, 3,285 |
| DROID, 30 rows (334) | 1, 2, 59 | 1, 30, 169 | 1, 25, 230 |

The chosen rule kept 1.000 where each list missed 3% by chance, and at least 0.960 where all missed the same 3%. Three cheaper ones lost in that study:

- Bunches with the triangle inequality are a proof too, but a loose one. Among 20,000 ordinary episodes their lists went 5,613 deep, against 264.
- Skipping listed groups by their own bounds scores as few as a fourteenth of them. But one miss in one list then drops a hit, and the fall had 0.938.
- Eight rows that stand in for the others passed all the testers' tables, and had 0.71 on an example with noisy frames.

### Lists or a scan

Before each round, the query scores every group, or [sweeps](#one-sweep-for-all-rows), if its searches would by then have cost more. These are CPU times in ms of the development build, on episodes of 150 frames.

| Dimensions | A search for 110 groups | 330 | 990 | A scan of 1,000 rows, for an example of 30 |
|---|--:|--:|--:|--:|
| 8 | 12 | 28 | 88 | 3.5 |
| 128 | 17 | 43 | 92 | 3.7 |
| 512 | 23 | 60 | 158 | 10 |

So a search counted as 1,500 rows, and 25 for each group. Its cost follows its depth, which makes a list that is too deep dearer than one more round. The study began with ten groups for each clip, and the code begins with three and 80 more, which is the same for ten hits.
A query never gives its best clips so far, even with `allow_partial`, since an early stop is what gave 0.05.

## The cost of the lists

The table had 10M of the sandbox's frames, with 64 dimensions and the seed 73, and one node had three cores. Release builds answered the same nine examples of each kind, in three turns each. The requests are those of `bench/run.py features --only clips`.
These are the median and the greatest CPU times in seconds. In the last turn a compiler shared the cores.

| Example | 0.6.0 | With the proof | Times as much |
|---|---|---|--:|
| 8 rows | 0.10, 0.49 | 0.89, 1.5 | 9 |
| 30 rows | 0.25, 0.43 | 9.7, 38 | 38 |
| 30 rows, and 100 hits | 0.66, 1.7 | About 40, 52 | 60 |
| 30 rows under `model = 'v6'` | 0.08, 0.09 | 31, 45 | 400 |
| 100 rows | 0.17, 0.95 | Over 50, over 106 | Over 300 |

**Five of the nine examples of 100 rows missed a deadline of 60 s,** three of them in the last turn, and so did one with 100 hits. The old rule had 0.99 to 1.0 of the new hits on this table, and never a better one. So here the proof buys certainty and hardly a hit.

I had expected ten times the cost, which holds on 600,000 rows: 30 rows took 0.4 s there. At 10M rows one search for 110 groups took 27 to 407 ms, and one for 990 took 125 to 576. Its cost follows the cells that it reads, up to 35,000, and most examples need two or three rounds.
Leaving the scored groups out of a search by a filter saved nothing, since it read as many cells. So the default deadline of these queries is now 60 s.

## One sweep for all rows

That cost was [H730](bugs/H730-clips-by-example-are-slow.md). For 30 rows, `explain` showed 60 searches that scanned 340,000 to 520,000 cells at 8 µs each, in a table of about 80,000. Scans were 70% of the time, and scoring the groups under a tenth.

A *sweep* decodes each row once, and gives its gaps from all rows of the example. Each group keeps its least gap from each. The mean of those bounds the group's clips from below, so the coordinator scores groups in the order of their bounds, until the next cannot be a hit.
This is the lists' proof with lists that miss no cell. So the bounds of single groups, which lost hits when a list missed a row, are now safe. They have the slack by which contenders were chosen before. Under a filter, the first row has a sweep of its own.

All nodes together keep 128 MiB of groups, which is 440,000 for an example of 30 rows and 63,000 for one of 256. Beyond that each row of the example keeps its nearest groups and a cap, which is a list's floor. If the caps prove too little, the lists go on.

A sweep takes time in proportion to the table, and lists need not, so both stay. Each round first makes one search, and goes on only if as much work for every row fits 40% of a sweep's cost, less what earlier rounds took. That work is counted in cells, so the choice does not depend on the machine's load.
A sweep takes 150 ns a row and 1.5 more for each row of the example, at 64 dimensions. I assumed that both grow in proportion to the dimensions.

These are the median and the greatest CPU seconds on the same table, in one run of release builds without link-time optimisation. Other work shared the cores, and a compiler did during the runs of the lists. The first two lines have five examples, and the others three for the lists and five for the sweep.

| Example | Lists alone | With the sweep |
|---|---|---|
| 8 rows | 0.35, 1.8 | 0.5, 2.6 |
| 30 rows | 3.9, 6.7 | 2.3, 2.7 |
| 30 rows, and 100 hits | 14, over 30 | 2.5, 2.5 |
| 30 rows under `model = 'v6'` | 12, 24 | 2.4, 2.7 |
| 100 rows | Over 31 | 3.9, 4.2 |

Four of the examples missed the deadline with the lists. The other 15 that both builds were asked had the same hits and scores. Where one search is dearer than the rest, the sweep can lose: one example of 8 rows took 2.6 s for 1.8, and one of 30 took 2.2 for 1.4.

| Option | Why not |
|---|---|
| The triangle inequality between neighbouring rows of the example | The study above found it loose, since noise lies at right angles to the rest |
| To pass over cells by their radii | By the sandbox's variances a cell lies 0.7 from the example and has a radius of 0.3, while hits lie 0.5 away. So almost none is ruled out |
| One pass over the signs for all rows | Their error is half of the margin between a hit and an ordinary row, and each row of the example still needs its own pass over a cell |
| To deepen a search from where it ended | It saves only the first of two rounds |

These were judged by estimate, and not built.

## What remains

- A sweep is still 9 times the CPU time of 0.6.0 for 30 rows. The products take a quarter of it, and the rest is spread over decoding, reading and grouping. A table of a billion rows takes a hundred times as long, unless its lists are cheap.
- The last round searches for every row, although part of them might complete the proof.
- Every clip of a group is bounded, so a group of a million rows costs as much as that.
- A page after the first searches as deep again, and a deeper search does not go on from the last.
- Where all episodes have rows near each row of the example, every group is scored.
- A filter that holds for whole episodes but names another column than `by` narrows only the first list or sweep, so the others must go deeper by as much.
- The sampled recall does not cover it.
