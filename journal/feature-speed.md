# The speed of each feature

These figures were taken before release 0.4.0, but for the last sections, on [0.5.0](#release-050) and [0.6.0](#release-060). Those of the present code are on [the performance page](../docs/performance.md).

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

## Release 0.5.0

These are medians of three queries, in ms, on four cores of a machine with a load average in the hundreds. So only the CPU times mean much, and they include the first use of each column.

```sh
bench/features.py BINARY --queries 3 --rows 1000000 --dimensions 768 --streams 6667
bench/features.py BINARY --queries 3 --rows 2000000 --dimensions 16 --table reviews --seed 7 --cache-scale 8
```

| Feature | Interleaved frames: HTTP | CLI | Python | CPU | Reviews: HTTP | CLI | Python | CPU |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| key | 5 | 75 | 10 | 2 | 21 | 172 | 77 | 9 |
| vector | 187 | 310 | 166 | 42 | 318 | 318 | 242 | 218 |
| vector, IN 10,000 | 231 | 492 | 227 | 97 | 451 | 641 | 349 | 332 |
| vector, wide range | 161 | 336 | 163 | 46 | 295 | 418 | 306 | 213 |
| vector, word, wide range | 140 | 243 | 153 | 33 | 220 | 312 | 252 | 121 |
| phrase | 10 | 66 | 15 | 5 | 213 | 349 | 247 | 132 |
| common words | 29 | 115 | 24 | 10 | 168 | 302 | 187 | 63 |
| OR of 5 | 22 | 70 | 23 | 10 | 252 | 313 | 228 | 122 |
| vector, limit 1,000 | 687 | 652 | 590 | 390 | 917 | 1,216 | 1,018 | 1,108 |
| vector, limit 10,000 | 1,903 | 2,446 | 1,287 | 1,676 | 1,219 | 1,782 | 996 | 1,747 |
| BM25, limit 1,000 | 95 | 312 | 141 | 71 | 899 | 1,219 | 844 | 931 |
| BM25, limit 10,000 | 281 | 889 | 355 | 326 | 758 | 1,370 | 711 | 1,312 |
| filter, limit 10,000 | 87 | 532 | 74 | 75 | 204 | 580 | 227 | 103 |
| count | 8 | 79 | 14 | 6 | 10 | 58 | 14 | 6 |
| facets | 58 | 103 | 24 | 18 | 186 | 278 | 176 | 60 |
| order_by | 15 | 52 | 16 | 8 | 176 | 278 | 148 | 63 |
| vector, distinct of many | 222 | 284 | 201 | 74 | 272 | 639 | 260 | 217 |
| vector, distinct of few | 259 | 434 | 376 | 144 | 218 | 429 | 260 | 149 |
| BM25, distinct of many | 12 | 55 | 14 | 12 | 136 | 250 | 163 | 39 |
| BM25, distinct of few | 46 | 133 | 21 | 26 | 187 | 294 | 183 | 72 |
| fusion | 172 | 289 | 200 | 74 | 681 | 1,199 | 900 | 776 |
| exact | 658 | 979 | 961 | 446 | 1,072 | 873 | 1,046 | 1,136 |
| wide column | 194 | 247 | 200 | 65 | 167 | 250 | 162 | 62 |
| 10,000 vectors | 2,016 | 3,746 | 725 | 932 | 223 | 582 | 171 | 129 |
| vector, page 20 | 507 | 886 | 484 | 296 | 668 | 1,378 | 1,007 | 743 |
| BM25, page 20 | 25 | 112 | 20 | 12 | 430 | 594 | 375 | 465 |
| groups, page 20 | 35 | 77 | 20 | 23 | 380 | 658 | 323 | 541 |
| groups, page 4 of 5,000 | 59 | 284 | 56 | 38 | 281 | 661 | 239 | 250 |
| examples, 5 and 5 | 264 | 325 | 252 | 58 | 319 | 447 | 360 | 142 |
| examples, 100 and 100 | 344 | 568 | 412 | 180 | 437 | 799 | 392 | 287 |
| nearest of 20 examples | 623 | 648 | 603 | 421 | 515 | 885 | 555 | 701 |
| within, 10 of 200 | 151 | 194 | 171 | 35 | 234 | 344 | 214 | 132 |
| within, facets of 200 | 652 | 932 | 827 | 312 | 566 | 780 | 616 | 240 |
| within, facets of 10,000 | 1,533 | 1,646 | 2,031 | 1,088 | 756 | 1,000 | 918 | 403 |
| groups, count | 12 | 67 | 25 | 10 | 42 | 132 | 58 | 51 |
| groups, facets | 80 | 182 | 89 | 42 | 189 | 404 | 166 | 189 |
| facets by day | 12 | 71 | 18 | 6 | 116 | 440 | 112 | 150 |
| facets by day, groups | 21 | 106 | 38 | 14 | 350 | 817 | 433 | 471 |
| weeks, facets | 12 | 76 | 16 | 7 | 81 | 355 | 123 | 128 |
| weeks, rates | 16 | 64 | 16 | 8 | 18 | 146 | 47 | 22 |
| weeks, means | 31 | 107 | 16 | 17 | 34 | 160 | 62 | 28 |
| all labels, facets | 23 | 90 | 33 | 13 | 9 | 83 | 24 | 8 |
| all labels, rates | 70 | 196 | 42 | 31 | 35 | 141 | 15 | 12 |
| label rare, count | 14 | 46 | 11 | 5 | 8 | 59 | 20 | 7 |
| label scattered, count | 45 | 71 | 15 | 21 | 13 | 66 | 17 | 8 |
| label rows, count | 31 | 63 | 13 | 24 | 13 | 72 | 12 | 7 |
| label usual, count | 9 | 83 | 17 | 5 | 16 | 108 | 9 | 7 |
| label groups, count | 33 | 70 | 14 | 30 | 16 | 79 | 22 | 7 |
| label rare, vector | 150 | 206 | 144 | 20 | 248 | 306 | 242 | 94 |
| label scattered, vector | 171 | 264 | 164 | 57 | 184 | 348 | 203 | 79 |
| label rows, vector | 151 | 278 | 155 | 34 | 239 | 280 | 208 | 151 |
| label usual, vector | 167 | 291 | 152 | 50 | 259 | 330 | 216 | 126 |
| label groups, vector | 166 | 321 | 179 | 35 | 214 | 340 | 194 | 99 |
| label rows, first time | 114 | 149 | 100 | 58 | 179 | 362 | 161 | 307 |
| filter, ILIKE | 10 | 96 | 12 | 5 | 335 | 737 | 358 | 840 |
| filter, % | 110 | 203 | 78 | 72 | 31 | 119 | 54 | 40 |
| filter, now() | 10 | 93 | 12 | 4 | 21 | 149 | 15 | 8 |
| filter, ::DATE | 13 | 79 | 4 | 2 | 85 | 148 | 27 | 14 |

No feature failed. These gaps remain, the worst first:

- Most queries on the reviews read the store for their hits, and take 40 to 200 CPU ms. The disk is probably too small for their texts, so that each hit decodes a page.
- Facets by the day or the week of unique, shuffled times take 130 to 150 ms, where a rate by the same weeks takes 22. They could use the ranks that grouping keeps, but would then need its memory.
- A count within a distance reads the vector of each row whose certain bounds hold that distance. Bounds that only nearly always hold would be narrower, and were not tried, since the count must be exact.

## Release 0.6.0

These are CPU times in ms of optimised builds, before and after the changes below. The four cores were shared with compilers and tests, so a figure may be off by half, and only the side-by-side runs compare two builds fairly.

```sh
PYTHONPATH=tests python tests/time_episodes.py ROWS
PYTHONPATH=tests python tests/time_joins.py ROWS
only='^vector$|episodes|clips'
bench/features.py BINARY --seed 7 --queries 9 --only "$only" --rows 1000000 --cache-scale 10
bench/features.py BINARY --seed 7 --queries 9 --only "$only" --dimensions 64 --cache-scale 4
```

The first two commands have one node with room for everything, and no vectors. Each figure is the median of one run.

| Query | 1M before | After | 10M before | After | Held against, at 10M | Target met |
|---|--:|--:|--:|--:|---|---|
| `state[8] > x` | 6.6 | 14 | 37 | 22 | A scalar: 47 | Yes |
| Two tests in `list_filter` | 15 | 13 | 171 | 177 | Two scalars: 55 | At 1M only |
| `since`, by a rising key | 5.5 | 5.4 | 7.2 | 6.8 | 20 | Yes |
| `since`, by a key of 1,000 values | 31 | 33 | 156 | 122 | 20 | No |
| `since`, 100,000 known ids | 20 | 35 | 29 | 37 | 20 | No |
| The same by episode and step | 82 | 44 | 85 | 427 | 20 | No |
| A joined facet | 16 | 19 | 89 | 90 | A facet: 12 | No |
| Ten hits of a sample | 11 | 7.0 | 78 | 59 | `order_by`: 5.0 | At 1M only |
| Mining a sample of 50,000 | 202 | 192 | 471 | 452 | By `order_by`: 419 | Yes |
| A slip, then a regrasp | 7.5 | 7.2 | 64 | 50 | Follows the slips | Yes |

The 427 was not traced. That query once took 1.5 s [before](since.md#figures), and a merge that makes more rows new to the earlier snapshot would explain both.

The others have three nodes and the sandbox's frames, of 256 dimensions at 1M and of 64 at 10M. They are medians of nine queries over HTTP, and include the first use of each column.

| Query | 1M before | After | 10M before | After |
|---|--:|--:|--:|--:|
| A vector search | 19 | 14 | 18 | 18 |
| Clips by an example of 8 rows | 92 | 115 | 217 | 222 |
| Of 30 rows | 121 | 128 | 226 | 200 |
| Of 100 rows | 275 | 182 | 294 | 233 |
| Of 30 rows, under a filter | 87 | 107 | 199 | 268 |
| `order_by` | 3.8 | 4.2 | 5.7 | 5.1 |
| A sample | 6.9 | 6.7 | 122 | 87 |
| A facet | 5.0 | 9.0 | 11 | 10 |
| A joined facet | 9.0 | 14 | 86 | 35 |
| Clips by two steps | 6.0 | 9.6 | 183 | 146 |

**Clips by example miss their target of five searches.** Thirty rows cost 7 to 13 plain ones. Most of that is the two searches for groups: one with `distinct_by` and ten hits alone took 33 and 40. Bounding all clips took about 10.

### What each change gained

Both builds ran at the same time on the same cores, on 3 to 4 million rows. Each query meets mainly the one change.

| Change | Query | Before | After |
|---|---|--:|--:|
| A sample hashes a thousand rows at a time, a column after a column | Ten hits, in three rounds | 27, 22, 29 | 21, 15, 21 |
| A lambda that asks only for any element counts none | `list_filter`, in three rounds | 20, 20, 29 | 16, 16, 17 |
| A join's groups are merged by the numbers of their values | A joined facet | 44 | 29 |
| A posting is read only up to its first matching row | `since`, by a key of 1,000 values | 81 | 56 |
| Tuples are sought from their first column's place. This query has the last change too | `since`, by episode and step | 156 | 64 |

I had expected the sample to gain fourfold. It still looks up twelve bytes for every match, so no faster hash will bring a short page near `order_by`.
[Deepening only one search](clips-by-example.md#how-many-groups) should have saved a third. It shows for examples of 100 rows, and is lost in the noise for shorter ones.

A later change is in none of those figures. To list an episode's rows, a node first made the values by row of the whole column `order`, at about 36 bytes a row for unique times. Now it reads only the bins that the slices name, if those are few.
On the development build at 10M rows, the listing of the first example fell from 562 to 112. That of the next 15 rose from a median of 5 to 15, since nothing is kept. It stays, because a large table's segments would seldom have those values in memory.

## Leaving work out

These are CPU times in ms of one node on 10 to 11 million rows, for the queries of `tests/time_episodes.py` and `tests/time_joins.py`. Each is the median of 15 or 21.
The builds were of the development profile, with `blocks`, `segment` and `query` at level 3 and without debug assertions. They took turns on each query, on four cores of a busy machine, and their answers were equal.

| Change | Query | Before | After |
|---|---|--:|--:|
| A sample keeps a unique key's digests by row, and hashes 64 rows at once | Ten hits | 43 | 19 |
| | The same by episode and step | 76 | 33 |
| It asks for the digests 512 rows ahead | Ten hits | 19 | 16 |
| The segments look up each key's class, and a count that nobody asked for is left out | A joined facet of 20 values | 92 | 20 |
| | Of 5,000 values | 84 | 37 |
| | A mean by a joined column | 118 | 35 |
| `since` seeks the listed keys in their own bins, and does not gather their rows | By a key of 1,000 values | 130 | 38 |
| It lists no keys first if the earlier version has few matches within the bounds | 100,000 known ids | 44 | 23 |
| | The same after a merge with a million others | 197 | 92 |
| | By episode and step | 50 | 54 |
| A lambda keeps no range of a single position, and gathers its rows in one bitmap | `list_filter` | 36 | 29 |

Those of `since` and the lambda asked for one hit beside their count. With none, a further change applies. The count and the search for a cursor's first row ran side by side, and so both evaluated the filter. For a costly filter they now run in turn.

| Query, with a limit of 0 | Before | With all changes | Held against | Target met |
|---|--:|--:|---|---|
| A joined facet of 20 values | 92 | 20 | A facet: 13 | Yes |
| A mean by a joined column | 118 | 35 | By its own: 33 | Yes |
| `since`, 100,000 known ids | 41 | 17 | 20 | Yes |
| The same by episode and step | 43 | 34 | 20 | No |
| `since`, by a key of 1,000 values | 126 | 32 | 20 | No |
| `list_filter` | 58 | 37 | Two scalars: 15 | No |

So running in turn gains about 6 ms for known ids, and 20 for episode and step. For the lambda it is lost in the noise.

**The 427 is traced.** The new rows had been merged with a segment of a million, all of whose rows were then compared.

| What still misses | The stage and its limit | Tried, or considered |
|---|---|---|
| A sample: 16, against twice 3.6 | Hashing takes 12, in which it reads 80 MB. No bit of a digest can be left out, since each affects the whole hash | To compute the digests of rising ids would read nothing, but XXH3 needs a multiplication of 128 bits, which has no vector form |
| `list_filter`: 2.5 times two scalars | A row has two elements on average, so twice is the limit. Each of the four positions also parses the bin at its range's edge, which is a fifth of the time | A faster parser would gain the scalars as much |
| `since` by a key that all segments have | Each earlier segment must evaluate the filter, which is the 9 ms of a count, and grows with the table | To stop once every key is found would need the segments to be matched one by one |
| `since` by several columns, or after a merge | Each compared row costs 0.2 to 0.8 µs, to write, sort and seek its key. The target allows 0.05 | Rows in files that the earlier snapshot had are old, unless a delete was undone. A condition on files would spare a merge's rows, but filters cannot see the row map |
| Clips by example: 8 to 14 searches | The two searches for groups took 110 of 150 ms, and scoring 30. Each ranks cells as a plain search does, and scans more | Without the search for the first row, still episodes hide true copies. [A stricter rule](clips-by-example.md#when-to-stop) has since raised the cost |
