# Grouping and aggregates

A failure rate by model and week took seven queries. The aim was one, from the index alone, at no more than twice the CPU of the same facets.

The index goes from values to rows. A facet intersects each value's rows with the matching ones, so its cost is the sum of the columns' values. Groups need their product.

| Way | Costs | Used where |
|---|---|---|
| Intersect the sets of all combinations, and only count at the last column | A pass over the words for each group | Each expression has up to 64 values in the segment, and this is the cheaper way. Lists are always split so |
| Cut each word of matching rows where any value changes | A step for each piece. Similar rows lie together, so a label has few pieces | Otherwise |
| A rank for each row, as `distinct_by` has | A step for each row and column | [Shuffled rows](#rows-by-their-codes) |

Sums and extremes read an array with each row's key, which is decoded once. To go through the column's postings each time would cost as much as that decoding: about 100 CPU ms for the 5M rows below.

## What each change gained

These are median CPU ms of 25 queries over half of 10M frames, summed over three nodes, on an overloaded machine.

| Query | Facets | First version | Flat groups, written straight to JSON |
|---|--:|--:|--:|
| Rate by model and week, 9 groups | 6.6 | 7.7 | 5.6 |
| By model, site and robot, 4,100 groups | 12 to 13 | 40 | 23 |
| By episode, 25,000 groups | 31 | 99 | 38 |
| Mean of a unique column by model and week | 6.6 | 23 | 21 |

The first version had a vector for each group's key and totals, and a map for each group of the answer. The coordinator then took 2 to 3 µs a group, which was more than the segments did.

**A wrong guess:** that the mean's time went into finding each row's bit. Adding neighbouring rows as a slice, which the last column includes, changed 17 ms of the tally to 16. Reading 40 MB is the likelier cause.

## The second version

Over 4,100 groups, the profile had a third of the time in copying, hashing, comparing and writing the same few hundred values, and 13% in cutting the words. A mean spent 54% in adding.
These are median CPU ms of 15 or 25 queries, each in turn with its facets, on a busy machine whose speed changed between the rows. So compare the factors.

| Change | Query | CPU | Facets | Factor |
|---|---|--:|--:|--:|
| Before | Rate, 4,100 groups | 23.0 | 10.9 | 2.1 |
| Each value is held once, and a group has its values' numbers. Ranks are looked up in loops without branches | | 16.1 | 11.8 | 1.4 |
| Before | Mean | 19.9 | 5.2 | 3.8 |
| Numbers of 32 bits where they fit, a kept sum for each word, and prefetching | | 13.8 | 6.1 | 2.3 |
| One pass for all groups, and a masked sum over the whole word, without prefetching | | 9.4 | 4.6 | 2.0 |
| The same with prefetching, by `bench/features.py` | | 8.3 | 5.7 | 1.5 |

The changes of one row were measured only together. Where each value has one group, as with 25,000 episodes, the factor stayed at 1.1.

**Wrong guesses.** The kept sums did not suffice, since a label changes within most words, and a loop over a piece of any length mispredicts its end.
In a small program, 164,000 pieces took 3.8 ms as slices and 1.2 ms as masked words, or 13.2 and 3.9 ms with 64 bits. AVX-512 gained a fifth at most there, and is not used.
One pass in the order of memory was expected to need no prefetching. With half of the rows left out, prefetching still cut 3.4 ms to 2.1.

The measured column fits 32 bits. Doubles and times take twice the memory, and the only such mean that was timed is of the reviews' price: 29 ms against 103 for their facets.

## Rows by their codes

On shuffled rows each piece is one row, and took 10 to 15 ns. A column with short runs now keeps a rank of 16 bits for each row. The codes of 64 rows are worked out at once, and each matching row adds to a total for its code.

```sh
bench/features.py BINARY --table reviews --rows 2000000 --dimensions 16 --cache-scale 8 --seed 7 --queries 15 --only 'all labels'
```

| Median CPU ms | A rate over 200 groups | The facets' 45 values | Factor |
|---|---|---|---|
| Before, in one run | 21.9 | 5.7 | 3.8 |
| By codes, in three | 9.5, 11.8, 10.2 | 6.3, 7.4, 7.3 | 1.4 to 1.6 |

Intersecting the sets in tiles that stay in the first cache might be quicker still for 200 groups, but grows with their number, and was not built.
The first query now builds the ranks, which takes up to about 100 ms.

**A failure.** The first build gained nothing, since a wrong bound kept the new way from ever being chosen. All tests passed, and only the profile showed it.

## Where the target is missed

- On 1M interleaved rows, the first three queries of 4,100 groups or of a mean took [2.3 to 2.4 times](feature-speed.md#release-050) their facets. That was not traced.
- A column's array must fit one shard of the memory cache. For a segment of over about 8M rows it may not, and is then decoded for each query.
