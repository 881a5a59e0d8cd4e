# Elements of lists

## Problem

"A cup with a score over 0.9" could not be asked. In a model's trial on a table in LeRobot's shape, it had 5,744 rows, and the nearest filter gave 50,117. `state[8] > 0.5` was refused too.
A list's filter part tells which rows hold a value, but neither where nor beside which other field. The target is twice the CPU time of the same tests on scalars.

## Options

Only the chosen one was built.

| Option | Outcome |
|---|---|
| One part whose rows are the elements, with each row's offset | `state[8]` pays for all 14 joints. A supplement has nulls for rows that have gone, so its elements would be numbered otherwise than those of its sibling fields |
| Keys of a position and a value, as a map has | Nothing to line up, but a map has no slices, so a wide range reads every posting. Its keys are bytes, which take a hundred bytes each to build |
| A scalar part for every position | As fast as a scalar, but one row with a million elements would add a million parts to the header |
| A scalar part for each of the first 128 positions, and a map for the rest | Chosen |

## Choice

Every position is over the segment's own rows, so a lambda is the scalar filter run once for each position, and the counts are added up in bit slices. The binder, its types and its three-valued logic needed no second version.
The result is cached for each segment, as that of a range is. The directories prune by the list's plain column.

The elements are a further column of the definition, as [shapes](nested-filters.md) are, so an older index refuses before any segment is asked, and an alter adds a supplement. The header lists the layers under one id, so its format stays.
An older definition does not gain the column by itself, since an upgrade builds nothing again. The plain column stays, since `list_contains` and facets would otherwise pay for each position. So a list is indexed twice.

In a list of strings that is a text, a position is left free between two elements. It does not count in the length, so BM25 is that of the joined text.

The binder moved to the crate `sql` first. It is 3,100 lines that nine crates had been rebuilt for, and that no segment needs.

## Measured

`PYTHONPATH=tests python tests/time_episodes.py ROWS lists` counts the rows of filters whose constants change, so that no result is cached. A row has 8 joints and 0 to 4 detections.
Each figure is the node's CPU ms, as the median of 13 runs of the debug build on three cores that a compiler shared. An earlier run at 1M rows gave up to 2.8 times these.

| Filter | 1M rows | 10M rows |
|---|---|---|
| `joint > x` | 8.6 | 27 |
| `state[8] > x` | 11.7 | 21 |
| `label = 'cup' AND score > x` | 10.3 | 28 |
| The same in a lambda | 17.6 | 141 |

An index meets the target. A lambda misses it at 10M rows, where it pays for four positions: each has slices over all rows, however few lists reach it.
