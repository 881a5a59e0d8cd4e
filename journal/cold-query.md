# The cold query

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
