# The cold query

**Part of the code that this entry describes has been deleted.** [Recall by construction](recall-by-construction.md) replaced its choice of cells.

## The problem

With 10M rows in 2,000 segments and nothing cached, p99 should be under 400 ms, in at most three waves. A wave of a thousand
requests takes the store's worst delay, 120 ms, so three leave about 40 ms for everything else. What remains to choose is the
number of requests and bytes.

```sh
bench/reference.py target/release/lakepin --max-segment-rows 5000 --cache-scale 0 --stores 4 --rate 2
```

In the first run a query took 8,749 requests and 419 MB, hedged calls included, and 34 of 64 failed.

## The wave of cells

A throwaway program replayed 60 queries of each kind on that index, as three nodes. These are the requests for cells and
addresses, and the share of queries that needed a second such wave.

| Kind | Cells scanned | Requests before | After | MB before | After | Second wave before | After |
|---|---|---|---|---|---|---|---|
| Typical | 236 | 2,073 | 680 | 62 | 25 | 0 | 0 |
| A frame of the table | 94 | 2,871 | 1,385 | 131 | 77 | 0 | 0 |
| A new frame | 116 | 3,901 | 1,843 | 184 | 101 | 0 | 0 |
| Broad filter | 247 | 3,988 | 1,658 | 193 | 81 | 0 | 0 |
| Narrow filter | 31 | 203 | 93 | 4 | 3 | 0 | 0 |
| Correlated | 60 | 2,200 | 910 | 72 | 37 | 0 | 0 |
| Anti-correlated | 308 | 3,655 | 1,449 | 111 | 62 | 0 | 0 |
| Prompt | 647 | 5,993 | 3,195 | 342 | 214 | 10% | 0 |
| Time window | 89 | 77 | 43 | 30 | 29 | 0 | 0 |

- **A third of the requests were for row maps of 224 bytes.** Tiny row maps and label columns now lie in the headers. A filter
  on labels then needs no wave. The typical query's first wave also shrank from about 110 MB to 10, since its label and its word
  had been joined into one read with all that lay between them.
- **A fixed cap on the wave suits nobody.** At 800 cells a node it read a third as much as at 2,560, but 38% of prompts took a
  second wave, against 15%. The headers overstate the need more, the more they foresee. So the wave is now at most 192 cells and
  26 times the root of that number. With 18, 5% of prompts took a second wave; 36 read about a third more.
- **"A third of the cells cost as much as all"** holds only for adjacent cells, and it was applied to those that match a filter.
  Dropping it for them sent nearly all filtered searches of shuffled rows to a second wave, because there the headers understate
  the need. It now applies when a third of the matching cells seem needed before any spare ones are added.

The price shows in the `vector_recall` example, with a filter that keeps 1% of the rows at random. Second waves rose from 8% to
13% on 10M frames, and from 42% to 87% on 1M shuffled frames in four segments. The constants were chosen on these same queries.

## End to end

One run of the command above, for 60 s, on 32 shared vCPUs of an Intel Xeon under a load average of 35. No query failed, and none
of 50 checked answers was wrong. A query took 1,999 requests, 50 MB and 692 CPU ms. Waves come from the few queries that were
explained, and the smaller kinds have few queries.

| Kind | Queries | Median ms | Slowest ms | Waves |
|---|---|---|---|---|
| Typical | 32 | 452 | 651 | 3 |
| Typical with `like` | 39 | 551 | 807 | 4 |
| A frame of the table | 6 | 263 | 339 | 2 |
| A new frame | 8 | 337 | 474 | |
| Broad filter | 4 | 331 | 390 | |
| Narrow filter | 12 | 241 | 374 | 2 |
| Anti-correlated | 5 | 285 | 448 | 2 |
| Time window | 6 | 346 | 607 | 3 |
| BM25 | 7 | 532 | 1,207 | 2 |

The waves are within the target, and **the time is not**. A word costs one request in each segment that its filter leaves, and
the nodes' profile is flat, at about 0.3 CPU ms for each request with all that follows from it. BM25 still reads 141 MB, because
each segment's lengths are joined to the word's block. Fewer requests would take postings that span segments, which is a merge.

## Mounted memory

Counted by the allocations that opening every header keeps, a row takes 6.8 bytes: 2.9 for cells, 2.4 for page maps, 1.1 for
filters, 0.3 for text and 0.1 for row maps. One idle node that had mounted them all held 120 MB of anonymous memory, with the
allocator returning free pages at once. That is about 11 bytes a row more than an empty node, so by resident memory the 8 bytes
are missed. Three nodes were ready 1.7 s after their start.

## Cheaper requests

With the waves right, a typical query still took 430 ms. About 40% of the nodes' profile was the HTTP stack: URL parsing, five
HMACs a signature, header maps, and a task for each connection.

| Idea | Result |
|---|---|
| A short path for ranged reads: one signing key a second, `httparse`, the body read into its final buffer | Chosen. It handles only a plain 206, and leaves all else to `object_store`. Against MinIO over TLS, none of 970 reads fell back. |
| Match each segment as its postings come, and keep its filter's rows | Chosen. The work after the first wave leaves the critical path. |
| Find the example of `like` beside the postings, not after them | Chosen. Its two reads now overlap that wave. |
| Run a step of over 100 segments off the runtime's threads, and its first pass on all cores | Chosen, but not measured alone. |
| Join reads within 32 KiB, not 64 | BM25 read 48 MB for 121, in 4,002 requests for 2,001, and was no faster. A joined read now ends at 512 KiB. |
| Hedge the last reads of a wave | Not built for this store. Its delays are uniform, so even sending all 2,000 reads twice takes the slowest from 120 ms to 118. Reads of the index are now hedged after 180 ms, for stores with a long tail. |
| Believe the headers more where they rule out few cells | Chosen. On 1.5M shuffled frames in six segments, second waves fell from 50% to 7% with no filter and from 97% to 7% with 1% of the rows, for 30 to 45% more bytes. Anti-correlated filters went from 100% to 80%, and on frames in order from 53% to 33%. Each is 30 queries. |

`bench/cold.py --cores 8-15` now runs this. These are three alternating runs on a quiet AMD EPYC at 5 q/s: 163 queries each for
232ee13, and 393 for 62270d9. A kind has about a hundred queries or fewer, so its p99 is nearly its slowest.

| | 232ee13 | 62270d9 |
|---|---|---|
| All, p99 ms | 1,116, 605, 557 | 497, 496, 493 |
| Typical, median | 426, 429, 428 | 390, 389, 386 |
| Typical, p99 | 1,193, 519, 487 | 529, 423, 440 |
| With `like`, median | 523, 517, 510 | 430, 435, 437 |
| With `like`, p99 | 1,116, 609, 579 | 501, 506, 539 |
| CPU ms a query | 540, 517, 506 | 278, 264, 239 |

**400 ms is still missed**, and 520 with `like` was met in two runs of three. The three waves alone take 360 ms, and a word still
costs a request in nearly every segment. About one typical query in 400 took a second wave of cells.

An empty node gave its first answer 2.1 s after its start. Idle, it held 11.0 bytes a row there and 9.8 on another machine. Nodes
with a quarter, a half and all of the table held 37, 59 and 98 MB, which is 17 MB and 8.1 bytes a row. The allocator's options
changed little, except that one arena with no thread caches saved 15 MB.

## In detail, as of commit 6fa6e016

### All stages

These are the stages of a search, by their names in `explain`. A *wave* is a batch of reads from the object store that are sent in parallel, and a node is *cold* if it has not cached what a query needs.

| Stage | Asks | For | Waves when cold |
|---|---|---|---|
| `subquery` | The owners of another table's segments | The keys of [a subquery](subqueries.md#cost), unless this node has them in memory | 2 |
| `directory` | Runs' owners | The segments that hold a term, a value or a key, unless this node has them in memory | 0, or 1 for a random key |
| `addresses`, for exact rankings | Segments' owners | Each segment's lowest address, which bounds ties, unless this node already knows it | None once the row maps are mounted |
| `example`, with `like` | Segments' owners | The example row's stored code. If they are cold, a `prefetch` reads the postings meanwhile | 2 |
| `statistics`, for BM25 | Runs' owners, or else segments' | The live counts that neither the runs' outlines nor this node's memory have | 1 |
| `words` and `test`, for BM25 | Runs' owners, then a few segments' | [The best rows](bm25-in-runs.md#how-a-ranking-is-found), and which of them pass a phrase or a filter | None: a cold run leaves it to `rank` |
| `cells`, for a vector | Stripes' owners | The best cells of the whole table that may hold a match | 1 with a filter or words |
| `marks`, beside the first `scan` | Stripes' owners | The cells with [rows that their centroids hide](searching-by-marks.md#rows-that-their-centroids-hide) | None beyond that of `scan` |
| `scan`, for a vector | Segments' owners | The best matching rows of the listed cells, with addresses | 1 |
| `rank`, for what no directory ranks | Segments' owners | The matching rows, then the best of them or of their cells | 2, or 1 after a stage above |
| `within`, for counts and deep pages under `max_distance` | Segments' owners | Every row that may lie within the limit, with certain bounds on its score | 1, and 1 for each 64 MiB of cells |
| `rows` | Segments' owners | The hits' fields, and the vectors that give exact scores | 1 |

A read from the store takes tens of milliseconds, so a query's latency depends mostly on its number of waves.
To keep that number low, search code does no I/O. It asks for blocks of the index, and returns early if some are not cached. The node then
fetches all the missing blocks in one wave, and runs the search again. With warm caches the index needs no wave, and a query
waits only for its rows from the table.
