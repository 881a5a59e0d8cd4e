# Who takes the closer look

**This entry describes code that has been deleted.** [Searching by marks](searching-by-marks.md) replaced its rules.

[The closer look](recall-by-construction.md) is a pass over the stretches of all matching cells. It had two faults. Shuffled rows had no stretches, so their pass read
every row and went over its budget of 64 ms at 9M rows. And a third of the reference mix took it at 10M rows, mostly for nothing.

All figures come from a 32-core machine whose load was between 70 and 230. That makes CPU times up to three times too long, and unsteady by a fifth from one minute to the next.
Only neighbours in one table can be compared. Recall does not depend on the load.

## Shuffled rows

Stretches and excursions are found by walking along a cell's rows, and neither needs the rows to be stored in that order. So a cell whose rows did not arrive in
order is now walked along its shortest tree, smaller branches first. A few odd rows hang on a long link, and so become a detour.

`bench/recall.py BIN --cases events:shuffled --rows 9000000 --queries 30`, prompts for each event. A field gives recall and CPU ms.

| Frames, strength | Before | Before, with no budget | With the walk | With the walk, and no closer look |
|---|---|---|---|---|
| 1, 0.25 | 0.770 / 304 | 0.997 / 689 | 0.990 / 514 | 0.747 / 558 |
| 1, 0.45 | 0.870 / 432 | 0.997 / 693 | 0.983 / 312 | 0.813 / 504 |
| 6, 0.25 | 0.663 / 173 | 1.000 / 451 | 0.977 / 182 | 0.667 / 299 |
| 6, 0.45 | 0.603 / 11 | 0.997 / 106 | 0.997 / 52 | 0.623 / 15 |
| 40, 0.25 | 0.910 / 95 | 0.993 / 253 | 0.993 / 187 | 0.890 / 101 |
| 40, 0.45 | 0.877 / 120 | 0.997 / 134 | 0.997 / 88 | 0.837 / 137 |

The whole gain comes from the stretches. The hope that the walk would also give these events cells of their own was wrong, as the last column shows. A segment held
about 18 frames of each episode, so cells mix episodes, and the jumps between those probably take the places of the excursions. The walk needs a few frames of each
episode in a segment, so it does nothing for a huge shuffled table.

## The mix

The table had 10M reference rows of 256 dimensions, on three nodes. CPU times are of 1,000 queries of the mix, or 100 of a kind, sent for the second time. Recall is of about 150 queries of a kind.

| Kind | Took the look | CPU ms with it | Without it | Recall with it | Without it |
|---|---|---|---|---|---|
| The mix, twice | A third | 11.0, 11.8 | 6.5, 8.3 | | |
| `typical-values` | 40% | 10.6 | 7.1 | 0.995 | 0.993 |
| `typical-like` | 50% | 12.0 | 10.2 | 0.999 | 0.992 |
| `anti-correlated` | 30% | 11.8 | 8.1 | 0.992 | 0.988 |
| `prompt` | All | 41 | 15 | 0.993 | 0.979 |
| `rare-prompt` | All | 35 | 13 | 0.999 | 0.983 |
| `like-unlike` | 10% | 9.2 | 7.1 | 0.998 | 0.998 |
| `one-an-episode` | All | 39 | 23 | 0.997 | 0.994 |

The typical query was weak only because its filter left no near row. The directory ranks its groups without the filter, so it can tell such a *starved* query from an odd one.
With starved queries spared, the mix took 6.4 and 7.6 ms, beside 9.1 as before and 7.0 with no closer look at all. Prompts keep the look, since nothing tells a prompt for a faint event from any other.
Ranking 1,024 cells in it in place of 4,096 scanned fewer cells, but took more rounds and no less time.

## Odd queries

A run of 25 cases of `bench/recall.py` missed in four shapes. Three were also built without the walk, and missed alike. In each, the example's own scene or topic gave hits that were just good enough to pass for strong.

| Shape and kind, 80 to 150 queries | Weak from 2/3 of the squared distance between rows | From 1/2 | 2/3, and a third of the allowed misses |
|---|---|---|---|
| `clutter`, like a thing in busy episodes | 0.938 | 1.000 | 0.938 |
| `conveyor`, like, strength 0.5 and 0.6 | 0.929, 0.931 | 0.995, 1.000 | Not run |
| `documents`, a new row | 0.951 | 0.971 | 0.959, with no look |
| `documents`, a new row of one model | 0.891 | 0.966 | 0.906, with no look |

Wider margins for the signs changed nothing. So the bar is now 1/2, unless the directory shows that the query is ordinary.

The first test of that was the directory's own test for outliers: the distance from its group that 3% of the entries exceed. It failed on `clutter` in small segments, where so many
cells are odd that an odd example looked ordinary. With a filter it then counted as starved, and fell from 0.98 to 0.85. Now the nearest group's centre must itself be a strong hit. That gave 0.982 or more.

In small segments, `documents` of one model still had 0.949. Where rows form no stretches the bar is therefore 1/3, as for `distinct_by`. That gave 0.988 or more for the three kinds of
`documents` that had missed, and took "a row with a concept" in `concepts:dot:shuffled` from 0.918 to 1.000.

## No budget without stretches

The reference table in shuffled order has too few frames of an episode in a segment for the walk, from 9M rows of 256 dimensions in 18 segments on. These are 60 of its prompts.

| Change | Recall | CPU ms |
|---|---|---|
| None: the look is over its budget | 0.732 | 150 |
| Wider margins for the signs, or for both layers | 0.733 | 148 to 156 |
| A third of the allowed misses | 0.770 | 162 |
| No budget | 0.993 | 199 |

No stopping rule helps, and the search is dear on such rows even without the look. So a far query among rows without stretches now takes it at any size, and fails at its deadline if it must.
A query that is weak only by the bar of 1/3 keeps the budget, or nearly every search of a large table of texts would read all of it.

## Interleaved streams

At 4M rows, a query of the mix took 16.3 CPU ms on 6,667 streams and 8.7 on episodes in order. Sent a second time, with their pages cached, the same queries took 7.6 and 7.2. Half of the
difference in the profile was unpacking and keeping pages, since an episode's frames lie in many: a query read 374 KB from the store in place of 144. The search itself took 1.4 times
the samples and the directory 1.9 times. The indexer had cut the table into 12 segments, each with about 50 frames of a stream, so there were 2.1 times as many cells. Segments of 2M rows have 1.17 times as many.

## One pass that far queries share

`experiments/shared_pass.rs` times the pass for a billion rows, which have about 110M stretches. It has the best layout that was found, all signs in memory, and none of the work that follows.

| Queries that share a pass | 1 | 2 | 4 | 8 | 32 |
|---|---|---|---|---|---|
| CPU ms for each, in three runs | 253 to 521 | 180 to 311 | 110 to 213 | 82 to 140 | 63 to 72 |

At 800 queries a second, 40 are prompts. A pass every 50 ms would serve two of them, and add at least 9 CPU ms to the mean of the mix, whose whole target is 10. It would also hold 3.5 GB more in memory.
At 10M rows the look gained prompts 0.014 and 0.016 of recall, and they keep the promise without it. So the pass lost. Rows without stretches cannot do without a pass, and each
far query takes its own there. Beyond the budget, texts on rare topics still reach only 0.89 to 0.95.

## Not built

- **A search near each example.** Examples with counter-examples reached 0.998 through the directory with no closer look. The search looks for twice the examples less the counter-examples,
  so the examples' own cells rank well already. The difference of two rows does lose its source, but it arrives as plain values, with no example to search near.
- **Gaps measured in each cell's radius,** in place of the probes. The coordinator would have to rank again after each scan. It was not tried.
