# A column costs a column

## The problem

In release 0.4.0, `index alter` built a whole new index for any column that it added or changed. A filter column of 3 kB made the indexer read 600 MB of Parquet and write 143 MB.
At 30 billion rows that is over 100 CPU hours, and every node copies its share again.

## The design

A segment, a run and a level each gain a *supplement*: an object with the index of the columns that one alter adds, which overrides whatever they had for those columns.
[The format](#the-layout-of-supplements) has the result. Only the chosen options were built, so the figures for the others are arithmetic.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where a new column lies | In one more object for each alter, stored like a segment with the same numbering | An object for each column from the start: ten times the headers for every cold query. A rewritten segment: it copies the vectors' codes, which are most of the index, to the store and to every node |
| What the root says | Each segment's supplements, with the columns that they still serve | A new header that names the old object. It holds the centroids, and nodes would mount them again |
| A run | A further body and a new outline, which is small | Runs that each cover some columns. Every filter would then combine sets of segments in different numberings |
| A level | A supplement for each shard. Each segment first says which of its cells hold each term and label, and tasks then deal those sets among the shards | Each shard's task reads the segments: 500 shards times 2,000 headers at full size. Sets by segment and cell, joined at query time: a stripe would pay for the whole table |
| When the work is done | Beside the served version, in rounds, and the definition then changes in one step | In the pipeline, segment by segment. A root would need two definitions at once, and `--stem` two parts for one field |
| Rows that move meanwhile | A supplement is made again if its segment has a new row map or another list of files | Keeping it. The old definition matches rows without the new column, so a relabelled row moves and would keep its old value |
| Fingerprints | A further object for each new field, in which a block lists its distinct hashes once | New fingerprints for the segment: 16 bytes a row for a constant column. None at all: a compaction could not tell that a label has changed |
| Text that outgrows a segment's memory | The whole index is built anew, in smaller segments | Splitting that segment. If one is too large then nearly all are, and splitting reads the vectors anyway |

A supplement's task names no mask, so deletes change neither its name nor its result, and a new planner finds the outcomes of the last.

## Measured

Each figure is one run of `bench/alters.py BINARY --rows N --nodes 2 --stores 1`, at 256 dimensions, on four cores of a very busy machine. The new binary was built without link-time optimisation.
A cell gives the MB of data files that were read, the MB of index that were written, and the indexer's CPU seconds.

| Alter | Release | 250,000 rows | 1M | 4M |
|---|---|---|---|---|
| Adds a label | 0.4.0 | 557, 51, 2.0 | 2,362, 203, 7.8 | 3,988, 816, 24.7 |
| | Now | 0.27, 0.05, 0.16 | 0.61, 0.20, 0.37 | 0.84, 0.80, 1.0 |
| Adds a unique key | 0.4.0 | 547, 51, 1.9 | 2,368, 204, 7.9 | 3,989, 820, 24.5 |
| | Now | 2.3, 4.5, 0.22 | 6.1, 18, 0.38 | 11, 72, 1.1 |
| Adds a text | 0.4.0 | 549, 59, 2.6 | 2,389, 229, 11.2 | 3,977, 919, 38.0 |
| | Now | 7.2, 12, 0.85 | 26, 41, 2.7 | 61, 185, 9.4 |
| Stems it | 0.4.0 | 557, 59, 3.1 | 2,383, 229, 11.1 | 3,992, 919, 35.4 |
| | Now | 7.2, 7.6, 0.76 | 26, 25, 1.8 | 61, 117, 7.9 |
| Removes a label | Both | 0, under 0.02, 0.07 | The same | The same |

The bytes written grow with the rows to the power 1.0. An alter also reads the segments' headers, which were 13 MB at 4M rows. The two nodes there copied 0.18 MB for the label, against 1,511.

Nine tenths of what the key writes are its fingerprints, since a column of distinct values takes all 16 bytes a row. Query nodes never read those.
Each segment reads the last 64 KiB of each of its files for the footer, which is most of what a label reads.

With `--rows 1000000 --rate 60 --warm-up 6 --seconds 10`, a query of the reference mix took 5.4, 6.1 and 7.0 CPU ms with three supplements, and 5.8, 7.0 and 7.1 in the runs with `--fresh` that alternated with those.
The difference is within that machine's noise. Both had a recall of 0.997 and no wrong answer.

## What remains

- A further vector column still takes a new index, although it could have the same numbering too.
- A segment that is full is never merged, so it keeps one supplement for each alter.
- Nothing was run beyond 4M rows. No test reaches the path on which a run is too large for a new column and is cut into smaller ones.

## What removing a column leaves

Removing a column drops the supplements that serve no other, and reads and writes nothing. A column that a segment was built with stays in it until a merge, and its hash stays in the rows' fingerprints.
So the next compaction indexes those rows again, as it did before. If the column is added again, the old hash cannot be taken out. A row whose new value is null would then pass for one with
the old value, so the added hashes get an offset that matches nothing.

## Found on the way

- The first test of rows that move during an alter still passed when supplements ignored the row map, since its alter ended in one round. It now slows every read, and fails without that rule.
- The owners of a stripe followed from the definition's id. So every alter, even one that only removed a column, moved the whole directory of cells to other nodes.
- Nodes keep counts and BM25's statistics under the name of a segment's mask. That name now includes the supplements, or stemming would have left old statistics in place.
- A run still numbers the segments that have gone. It learns nothing of their new columns, so its new outline gives them random names, and it can never cover them again.

## In detail, as of commit 6fa6e016

### The layout of supplements

The filter and text columns that one `index alter` adds or changes lie in *supplements*. A later supplement overrides what was built for its columns before. The root names each with the
columns that it still serves, and drops it with the last of those. A merge writes all columns into one object again.

| Of a | A supplement is |
|---|---|
| Segment | An object in a segment's format, with the same numbering of rows and no vector part. Each new field also gets an object with what it adds to the rows' fingerprints |
| Run | A further body. The run gets a new outline, which names all its bodies |
| Shard | An object with the sets and labels of those columns, over the shard's entries |

Supplements have the owners of what they supplement, and their headers are read in the same wave.
