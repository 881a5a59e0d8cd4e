# Grouping and aggregates

A failure rate by model and week took seven queries. The aim was one, from the index alone, at no more than twice the CPU of the same facets.

The index goes from values to rows. A facet intersects each value's rows with the matching ones, so its cost is the sum of the columns' values. Groups need their product.

| Way | Costs | Used where |
|---|---|---|
| Intersect the sets of all combinations, and only count at the last column | A pass over the words for each group | Each expression has up to 64 values in the segment, and this is the cheaper way. Lists are always split so |
| Cut each word of matching rows where any value changes | A step for each piece. Similar rows lie together, so a label has few pieces | Otherwise |
| A rank for each row, as `distinct_by` has | A step for each row and column | Not built. It is what the second way becomes on shuffled rows |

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

## Where the target is missed

- A mean of a column takes three times the facets of its groups, which read no value. A sum kept for each word of 64 rows would spare the words that lie wholly in one group.
- Groups that far outnumber the facets' values take up to three times: 200 groups against 45 values on the shuffled reviews.
- A column's array must fit one shard of the memory cache. For a segment of over about 8M rows it may not, and is then decoded for each query.
