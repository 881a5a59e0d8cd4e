# Fair samples and equal clips

## Problem

In a model's trial, 5,000 frames that were mined without a ranking came from 45 of 1,161 episodes. Merged clips had 17 to 323 frames, so 75% of a DataLoader's batches was padding.
A training set should be fair, have equal clips, and come out the same next year. The target is twice the CPU time of `order_by`.

## The order of a sample

Only the chosen options were built.

| Option | Outcome |
|---|---|
| Random row numbers | Costs only the hits, but a merge or a compaction draws other rows |
| One stored hash order, which the seed rotates | Costs only the hits, but the samples of two seeds are stretches of one sequence: they share nothing, or a long run |
| Stored buckets of hashes, which the seed shuffles | Rows of one bucket are drawn together under every seed, and every key column needs a further index |
| Hash the seed with the key of every match | Chosen. It costs every match |

The key's digests are cached for each segment: by row where most rows have their own key, and else as `distinct_by` has them. So a row costs a look-up and two multiplications for each column. A sample is one more exact order, so pages, exports and batches needed no new code.

## `per`

| Option | Outcome |
|---|---|
| Segments send the first rows of each value, as for `distinct_by` | Wrong beside `min_separation`: a value's first rows are near-duplicates, and only kept rows may count. It would also have to be written for columns, BM25's runs and vectors |
| The coordinator counts as it goes down any ranking | Chosen. It asks for the values of each page, and later pages leave out up to 65,536 full values by a filter |

Separation takes rows in lots of 4,096, and a row's verdict decides whether its value is full. So a lot ends early where a value would overflow if all its open rows were kept.
Fusion is refused, since its ranks end at a window that follows from `limit`.

## Unmerged windows

A hit has its score only in its own clip, so that each clip shows its hit. A row counts once for each clip that holds it, and a segment stops counting at the limit, since the windows of 4,000 hits can already hold 16 million rows.

## Measured

`PYTHONPATH=tests python tests/time_episodes.py ROWS samples` gives the node's CPU ms, with a new seed each time and a filter that nearly all rows pass. Each is the median of 13 runs of the debug build on three cores that a compiler shared.

| Request | 1M rows | 10M rows |
|---|---|---|
| 10 hits by `order_by` | 3.2 | 5.2 |
| 10 hits of a sample | 11.8 | 70 |
| `mine` 50,000 by `order_by` | 300 | 602 |
| `mine` a sample of 50,000 | 340 | 633 |
| The same with 20 for each episode | 380 | 818 |
| 2,000 unmerged clips of 25 frames | 265 | 1,355 |

A mined set meets the target. A short page misses it, since it hashes every match at about 7 ns each, while `order_by` reads only its first keys. [That is now 1.2 ns.](feature-speed.md#leaving-work-out)

## The edges of a window on floats

[Another rule](edges-of-windows.md) has since replaced this one.

A window has the rows of `order BETWEEN t - around AND t + around`, where `t` is the hit's value written as a literal. A float with a fraction and over 6 digits, or such a double with over 15, stands for every `t` that rounds to it.
