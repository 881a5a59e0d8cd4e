# Clips by example

## Problem

In a model's trial, the mean of a clip's frames found 71% of the ten best episodes, and the right moment in 53%. A clip's score is the mean exact distance of its rows from the example's, row by row. The target is a recall of 0.95 for the CPU time of five searches.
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

The second is chosen, and the mean's first search is deeper for examples of 64 rows or more.

LeRobot's datasets each number their episodes from 0, so a group may have several columns. A vector search can therefore now keep the best row of each combination. With one column alone, the example's own episode would have hidden those of the same number elsewhere.

## Measured

The tests' recalls are 0.994, 1.000 and 0.978 on DROID's frames under cosine, L2 and dot, with 18 examples each, and 0.995 to 1.000 on three kinds of 2,000 interleaved episodes. Recall was not measured on the larger tables below.
The times are in [the features' entry](feature-speed.md#release-060).

## What remains

- Every clip of a group is bounded, so a group of a million rows costs as much as that.
- A page after the first searches as deep again.
- Rows that are pure noise have no recall to speak of, since the searches stop at 27 times their first depth.
- The histories under faults and the sampled recall do not cover it.
