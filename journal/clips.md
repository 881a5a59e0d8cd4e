# Sequences of rows

## Problem

In a model's trial, "a slip, then a regrasp within 3 s" needed an export and a self-join. That gave 119 episodes, where the nearest subquery gave 164. The answer should be exact, and its cost should follow the rarest step's matches.

## Options

Only the chosen one was built.

| Option | Outcome |
|---|---|
| Each segment finds its own clips | Wrong, since the frames of an episode lie in many segments |
| Each segment sends a summary of each group: its first and last partial runs | Interleaved segments have no first and last part of a group |
| The coordinator gets all rows of all steps | Right, but `force > 1` beside a rare slip would send much of the table |
| All rows of the rarest step, then those of the others near them | Chosen |

## Choice

The steps are counted first, which the nodes cache. The other steps get the rare rows' groups as a filter, so the directory rules segments out, and their ranges of `order`, so few rows travel.
A row's group and order come from the values by row that aggregates already cache. Groups are read in lots in their own order, so a page ends early, and a lot whose other steps have too many rows is halved.

For each row of the last step in turn, the latest start is found by going back through the steps. The first that is near enough is the clip that ends first and starts last.

## Measured

`PYTHONPATH=tests python tests/time_episodes.py ROWS clips` finds and counts the clips of episodes of 250 frames, within 30 frames. One row in 1,000 is a slip, one in 50 a regrasp, and the rest are moves.
Each figure is the node's CPU ms, as the median of 13 runs of the debug build on three cores of a very busy machine.

| Request | 1M rows | 10M rows |
|---|---|---|
| Count the slips | 1.6 | 1.8 |
| A slip, then a regrasp | 7.3 | 47 |
| A slip, then a move | 28 | 238 |

A step that is 49 times as common costs four to five times as much. The first search at 10M rows also spent 0.6 to 0.8 s on the values by row. It took 6 to 7 s in all, while the new node was still packing the table's columns.

## What remains

- Every page lists the rarest step again, from its own first group on.
- The other steps are still matched in whole segments, and each of their rows in a wanted group is looked at.
- [Clips by example](clips-by-example.md) have an entry of their own.
