# Subqueries of another table

Labels arrive after the frames, in a table of their own. A client had to send their keys as an `IN` list, which for 138,164 keys took about 200 CPU ms a query, against 16 for a column. A list of 600,000 was refused.
The aim was `column IN (SELECT …)` up to 10M keys, and at most twice a column's cost once a subquery of 100,000 keys is repeated.

Only the chosen option of each row was built. The others were ruled out by the arithmetic beside them.

| Question | Chosen | Ruled out |
|---|---|---|
| How keys are held | Pages of 1 MiB before packing. A number takes the bytes of its distance from the page's least | The filter's own ranges take 64 bytes a key, so 640 MB for 10M |
| Where they are kept | Each page is an entry of the memory cache, and a list in use is charged to queries | One entry: it must fit a shard of 64 MiB or so. Holding them in the queries' memory between queries could refuse large answers |
| How a node gets them | A call names a digest and a holder, and the node fetches what it lacks | Sending them with a retry would have touched the routing of every round |
| What names them | A digest of the keys | A digest of the question would drop every segment's matching rows at each commit of the labels |
| Mixed types | The selected values become keys of the outer column. An integer that meets floats is cast key by key | Ranges of equal keys, as literals have, need two keys each |
| Parsing | One token stands for the subquery's text, which is bound once its table is known | The parser's own subqueries take kilobytes for each part, which was bug H9 |
| Binding without I/O | A filter with an open subquery is refused, and is bound again with the result | A placeholder that a caller could forget to fill would have been a wrong answer |

A batch reads its queries once beforehand, if their JSON holds `from`, since the `resume` in its header must already name every side.

## Figures

[The docs](#subqueries-and-aggregates) have the table. On 10M frames, a repeated subquery costs 0.9 to 1.4 times a label in a count, and 1.1 times in a vector search by episodes.

**The miss:** with 100,000 single frames that are scattered over the table, a vector search takes 2.9 times what it does under a label of whole episodes with as many rows.
The cause is the scatter and not the subquery. The search scanned 14,176 cells, against 446 under the label, and 17,802 under `frame_id % 100 = 0`, which took at least as long. On the reviews, whose labels are scattered too, the factor is 1.1.

That table has 16 dimensions. A second look had the three filters take turns, with 20 or 40 new examples each. These are median CPU ms on 10M frames:

| Dimensions | A label of whole episodes | `frame_id % 100 = 0` | The subquery |
|---|--:|--:|--:|
| 256 | 15.9 | 18.9 | 18.2 |
| 16 | 20.4 | 78.3 | 86.3 |

So a subquery costs what a column's filter of the same scatter does, and the miss against a label remains at 16 dimensions. Beside the cells, it has a second cause there.
Such short vectors are a narrow column, whose pages are decoded whole and copied to the disk. Scattered hits needed 10.7 requests for those, and a label's 4.6.
`bench/features.py` times one filter after another, so a later one finds more pages copied. At 16 dimensions its factor against the label was 0.8 to 3.1, depending on the order.

**A failure.** Compression was a sixth of that profile, so 15 pieces of floats were left untried after each that did not shrink. Compression stayed near the top of the profile, and the change was dropped.

A result of 10M integers took 2.1 CPU s the first time, on three nodes together, and no node's peak memory passed 380 MB.

## Short vectors

A list of floats is now read from parts of its pages however short it is, if most of its pages allow that. So no candidate has a whole page decoded and copied. It holds for files that are indexed from now on.
In exchange, a query that selects such a list reads the store for it, unless its rows are hot.

```sh
bench/features.py BINARY --dimensions 16 --max-segment-rows 2000000 --cache-scale 8 --seed 7 --queries 15 --only '(rare|scattered|rows), vector'
```

| Median CPU ms | A label of whole episodes | `frame_id % 100 = 0` | The subquery |
|---|---|---|---|
| Before, in one run | 21.5 | 66.5 | 75.9 |
| After, in three | 10.5, 10.5, 9.8 | 38.6, 39.3, 36.6 | 36.8, 37.3, 36.6 |

The builds also differ by that day's work on the search. **All three halved, so the factor against the label stays at 3.5.** I had expected the scattered hits to gain most.
What remains is the search among one or two matches a cell. It scans 5,000 cells or more, against 400 under the label, and ranks them up to three times. No function has 5% of its profile.
A first ranking as long as the share of matches calls for would save about a quarter, by the stages' times. That was not built.

## What is left

- Every node that takes part fetches the whole list, although its segments may overlap few pages. On hundreds of nodes, the first query on a large result would be limited by its coordinator's network. That was not run.
- `NOT IN` and a function of the outer column rule out no segment or cell beforehand.
- The sampler of recall leaves out queries that have a subquery.

## In detail, as of commit 6fa6e016

### Cost

The first query on the labels' present rows asks their segments for the keys, in the stage `subquery`. Its node keeps them in `--cache-memory`, at up to 8 bytes for an integer.
Calls carry only a digest of the keys. Another node fetches them once, and keeps the matching rows of each segment. Those outlast any commit that leaves the keys as they are.
A subquery with `now()` runs each time, unless the request fixes `now`. [The speed of each feature](#subqueries-and-aggregates) has the figures.

| What | Limit |
|---|---|
| Distinct values that a subquery selects | 10,000,000, in 384 MiB |
| Subqueries in a filter | 16 |
| Tables that the subqueries of a query or of a batch name | 16 |

### Subqueries and aggregates

Each figure is the median of nine queries, in ms, on three nodes that shared 4 cores of an overloaded machine. So compare CPU times, and only within a column.
Counts and groups cover half of the rows. Each subquery selects 100,000 keys, and has been asked before unless the row says otherwise. Its share of the rows is that of the label for 10M frames.

```sh
bench='bench/features.py target/release/lakepin --cores 24-27 --seed 7 --queries 9 --only weeks|label'
$bench --dimensions 16 --max-segment-rows 2000000 --cache-scale 8
$bench --rows 100000 --max-segment-rows 10000 --cache-scale 100
$bench --table reviews --rows 2000000 --dimensions 16 --cache-scale 8
```

| Feature | 10M frames: HTTP | CLI | Python | CPU | 100,000 frames: HTTP | CPU | 2M reviews: HTTP | CPU |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Facets of a label, the week and the outcome | 6.6 | 39 | 9.3 | 6.7 | 5.7 | 4.4 | 58 | 113 |
| The failure rate by that label and the week | 6.8 | 40 | 8.3 | 5.9 | 6.9 | 3.3 | 21 | 30 |
| The mean of a column by the same | 18 | 56 | 20 | 21 | 6.0 | 3.5 | 26 | 34 |
| Facets of all labels | 14 | 61 | 15 | 12 | 6.9 | 3.7 | 5.8 | 6.7 |
| The rate by all of them: 4,100 groups of frames, 200 of reviews | 28 | 90 | 47 | 27 | 11 | 4.6 | 12 | 20 |
| `count`, a label of an eighth of the rows | 4.5 | 35 | 7.7 | 3.0 | 6.2 | 2.9 | 4.6 | 3.5 |
| The same by a subquery of episodes or products | 3.9 | 31 | 6.2 | 2.8 | 4.6 | 2.5 | 4.3 | 3.9 |
| `count`, a label of a hundredth | 4.2 | 35 | 5.0 | 2.6 | 4.0 | 1.5 | 4.1 | 4.1 |
| The same by a subquery of single rows | 3.7 | 26 | 5.7 | 3.7 | 10 | 3.0 | 5.1 | 4.5 |
| That subquery when it is new | 70 | 138 | 81 | 157 | 27 | 28 | 79 | 238 |
| Vector, a label of an eighth | 122 | 166 | 128 | 32 | 117 | 11 | 192 | 180 |
| The same by the subquery of episodes or products | 136 | 176 | 131 | 34 | 108 | 11 | 195 | 172 |
| Vector, a label of a hundredth | 130 | 166 | 121 | 37 | 107 | 7.5 | 178 | 173 |
| The same by the subquery of single rows | 178 | 224 | 174 | 109 | 69 | 9.1 | 202 | 195 |

Every vector search had all ten hits of an exact one. The targets are twice the CPU of the facets, and twice that of the label.
**They are missed for a mean of a column, and for groups that far outnumber the facets' values.** A vector search among single frames misses it too, since those are scattered and a label's frames lie together.

## Every feature on interleaved streams

`bench/features.py BINARY --rows 1000000 --dimensions 768 --streams 6667 --queries 3` ran on a busy machine. No feature failed. These had the most CPU time, and none was changed:

| Feature | CPU ms | Store requests |
|---|--:|--:|
| Facets of the 10,000 rows within a distance, in 19 waves | 4,394 | 2,725 |
| A vector search for 10,000 hits | 1,642 | 9,421 |
| 10,000 vectors by a filter | 517 | 214 |
| A vector search for 1,000 hits | 393 | 1,274 |
| Facets of the 200 rows within a distance | 383 | 69 |

An exact count reads the true vector of each row whose certain bounds include the distance, and in interleaved streams no two similar rows share a read.
