# The speed of each feature

These figures were taken before release 0.4.0. Those of the present code are on [the performance page](../docs/performance.md).

One query at a time, on three nodes that share 8 cores of an AMD EPYC, with store reads of 30 to 120 ms. Each figure is the
median of three queries in one run, in ms, and includes the first use of its words and columns. Another benchmark ran on other cores.

```sh
bench/features.py target/release/lakepin --cores 24-31 --seed 7 --queries 3 --delete
bench/features.py target/release/lakepin --cores 24-31 --seed 7 --queries 3 --rows 100000 --cache-scale 100
bench/features.py target/release/lakepin --cores 24-31 --seed 7 --queries 3 --table reviews --dimensions 64 --cache-scale 4 --delete
```

| Table | Rows | Caches |
|---|---|---|
| Frames | [The sandbox's](../docs/sandbox.md), 256 dimensions. A third are then deleted by position deletes | The reference caches of 10M rows |
| Reviews | Written by PyIceberg in random order: string keys, 40 Zipf words a row, 64 dimensions | Four times its reference caches, so that the disk holds the text |

| Feature | 10M frames: HTTP | CLI | Python | CPU | A third deleted: HTTP | 100,000 frames: HTTP | 10M reviews: HTTP | CPU |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Look-up by key | 2 | 17 | 2 | 2 | 2 | 2 | 3 | 4 |
| Vector | 101 | 79 | 79 | 8 | 50 | 87 | 117 | 39 |
| Vector, `IN` of 10,000 keys | 185 | 193 | 171 | 123 | 168 | 87 | 289 | 399 |
| Vector, range of half the rows | 124 | 139 | 104 | 18 | 80 | 108 | 123 | 20 |
| The same, and a common word | 103 | 114 | 117 | 13 | 100 | 82 | 125 | 25 |
| Phrase of common words | 11 | 27 | 33 | 119 | 5 | 3 | 109 | 344 |
| Two common words, and a range | 5 | 19 | 8 | 6 | 4 | 3 | 23 | 32 |
| `OR` of five common words | 7 | 19 | 6 | 10 | 7 | 3 | 31 | 64 |
| Vector, `limit` 1,000 | 162 | 185 | 152 | 86 | 154 | 140 | 252 | 239 |
| Vector, `limit` 10,000 | 396 | 580 | 349 | 523 | 428 | 313 | 854 | 1,570 |
| BM25, `limit` 1,000 | 7 | 43 | 12 | 41 | 11 | 9 | 25 | 52 |
| BM25, `limit` 10,000 | 90 | 200 | 50 | 191 | 53 | 13 | 78 | 334 |
| Filter, `limit` 10,000 | 33 | 192 | 22 | 59 | 37 | 37 | 38 | 69 |
| The same, selecting the vector | 449 | 682 | 160 | 368 | 275 | 319 | 65 | 111 |
| `count` | 3 | 27 | 4 | 5 | 2 | 2 | 4 | 6 |
| `facets` | 7 | 20 | 9 | 18 | 8 | 3 | 9 | 44 |
| `order_by` | 4 | 22 | 7 | 8 | 3 | 2 | 5 | 7 |
| Vector, `distinct_by` of many values | 136 | 150 | 132 | 92 | 125 | 52 | 129 | 51 |
| Vector, `distinct_by` of a few values | 220 | 197 | 199 | 193 | 177 | 128 | 216 | 277 |
| BM25, `distinct_by` of many values | 3 | 21 | 5 | 5 | 5 | 3 | 7 | 27 |
| BM25, `distinct_by` of a few values | 13 | 34 | 15 | 28 | 10 | 6 | 21 | 44 |
| Fusion | 81 | 97 | 99 | 12 | 126 | 78 | 129 | 46 |
| `exact` | 1,154 | 1,263 | 1,084 | 1,703 | 1,036 | 24 | 293 | 452 |
| Vector, page 20 of 100 hits | 149 | 182 | 151 | 117 | 161 | 126 | 196 | 215 |
| BM25, page 20 of 100 hits | 6 | 19 | 4 | 7 | 3 | 2 | 10 | 17 |

CPU is the mean over all nodes together, for the HTTP queries. A query that ranks by a vector waits for at least one store
read, which is most of its time. HTTP answers are JSON, Python's are Arrow, and the CLI starts a process and lays out a table.

An export of 500,000 rows to Parquet takes 1.1 s through the CLI and 1.0 s through Python for frames. For reviews, whose rows are
scattered over all files, it takes 2.8 and 1.8 s.

On `lakepin demo --rows 1000000`, `search robots.frames --all --output all.parquet` wrote the million rows' default columns
in 5.5 to 6.4 s and 145 MB of memory (release build, a busy 32-core Intel Xeon).

## Examples, distance limits, groups and functions

The method and the units are the same, but these ran on a machine whose cores were all shared with other work, so the times are
upper bounds. The 10M frames have 64 dimensions, and the 100,000 have 256.

```sh
only='groups|examples|within|by day|filter, [I%n:]'
bench/features.py target/release/lakepin --cores 8-15 --seed 7 --queries 3 --only "$only" --dimensions 64
bench/features.py target/release/lakepin --cores 8-15 --seed 7 --queries 3 --only "$only" --rows 100000 --cache-scale 100 --warm-up 2
```

| Feature | 10M frames: HTTP | CLI | Python | CPU | 100,000 frames: HTTP | CPU |
|---|--:|--:|--:|--:|--:|--:|
| 5 examples and 5 counter-examples | 266 | 328 | 251 | 69 | 238 | 20 |
| 100 and 100 | 341 | 493 | 392 | 214 | 244 | 44 |
| `max_distance`, the best 10 of about 200 rows | 87 | 144 | 124 | 15 | 85 | 6 |
| The same, with `count` and three facets | 293 | 294 | 314 | 81 | 196 | 16 |
| The same for about 10,000 rows, with `groups` | 822 | 1,385 | 1,379 | 1,203 | 374 | 200 |
| `count` with `groups`, over half the rows | 15 | 41 | 18 | 17 | 7 | 7 |
| Three facets with `groups` | 65 | 222 | 75 | 69 | 10 | 7 |
| A facet by day | 4 | 41 | 5 | 5 | 8 | 3 |
| The same, with `groups` | 26 | 72 | 38 | 28 | 14 | 7 |
| BM25 with `distinct_by`, page 20 of 100 hits | 172 | 218 | 146 | 107 | | |
| A filter with `distinct_by`, page 4 of 5,000 hits | 222 | 555 | 148 | 295 | | |
| `ILIKE` on a label | 6 | 47 | 6 | 2 | 3 | 2 |
| `now()` with an interval | 8 | 32 | 4 | 3 | 8 | 3 |
| `::DATE` | 4 | 32 | 3 | 3 | 7 | 2 |
| `%` on a unique id | 401 | 578 | 327 | 433 | 14 | 9 |

Several examples wait for two store reads in turn, one for their own vectors and one for the hits. A count within a distance also reads
the vector of every row that lies close to the limit. The smaller table has too few episodes for the two deep pages.

## When the disk is too small for the selected columns

A hit then costs a whole Parquet page of each column. With the reviews' reference caches, a look-up by key takes about 120 ms and 23 CPU ms,
a vector query 300 ms and 250 CPU ms, and 1,000 hits by BM25 1.2 s and 3.5 CPU s. Select fewer columns, or give the nodes more disk.

After PyIceberg has rewritten every file to delete a third of the reviews, the old files' pages still fill the disk. For the next
minute, a look-up by key or a BM25 query may take one store read, and 110 to 240 ms.
