# The directory's runs

## Problem

Every query visited every segment. On 2,004 segments and 16 nodes, one row by its key cost 11.7 ms of CPU, and the newest ten rows 42.5.
[The last section](#what-the-runs-gained) has the figures before and after. The options that lost here were reasoned about and not built,
unless a number is given.

## Who searches a run

- **Every node copies every run.** That needs no call, but the disk cost is multiplied by the number of nodes.
- **Every node reads blocks from the store.** Most words are new to a node, so most queries would wait for one more wave.
- **The owners answer questions.** A bound on BM25 needs the statistics of all runs, so the postings would have to travel anyway.
- **The coordinator searches, and the owners serve blocks.** We chose this. The search is the same code without I/O as everywhere, and what it decodes is
  cached. Only cells are ranked at the owners, since that reads too much to send.

The first design read those blocks from the owners' disks, and from the store when cold. That is a fourth wave, and the tests allow three. So owners
mount the lists, and a ranking on small segments reads their row maps along with the postings.

## Ties

Short notes tie in hundreds of segments, and a query without a ranking ties everywhere. A bound on the key alone then drops nothing. Ties go by
address, but compaction changes addresses, so a run cannot hold them. Each node asks the owners for a segment's lowest address once for each row map.
A filter alone then visits 8 segments of 2,004.

## Random keys

A Bloom filter for each segment costs a probe for each, and at 1% errors wakes 20 of 2,000. One sorted list of (hash, segment) costs one block. Small runs
keep as many bits as large ones need, so that runs merge without reading keys again.

## Wrong guesses

- **BM25's bounds would prune most queries.** On 10M rows in 2,002 segments, an `OR` of three words visited 659 to 2,002, and mostly over 1,600. The bound
  adds up peaks that belong to different rows, and nearly every segment has a short row for each word.
- **Ranking cells in the runs is always better.** On 40,000 rows in 267 segments, the first scan of 256 cells was followed by a scan of all the others,
  which took 4 waves against 3. Small searches now go to the segments.
- **A later stage goes to the same nodes.** Once `like`'s example asked only one segment, the postings were prefetched by a stage of their own. On a busy
  machine the next stage often chose the other owner, and read them again. A query now goes back to the nodes that have read the store for it.

## What release 0.2.0 cost with cells in its runs

These are the kinds of query that the directory of cells and the runs' postings have since taken over. It is one run of each release by
`bench/segments.py`, with 200 warm queries of each kind, on 2M rows of 256 dimensions in 2,004 segments and 16 nodes. The machine was very busy.

| Query | CPU ms in 0.1.0 | CPU ms | Segments visited | Nodes |
|---|---|---|---|---|
| BM25 | 59.3 | 24.7 | 370 | 15 |
| A vector in a time window | 16.7 | 6.4 | 29 | 8 |
| A vector and a narrow filter | 18.8 | 6.5 | 29 | 9 |
| A vector alone | 30.1 | 15.9 | 419 | 16 |
| `like`, a word and a filter | 30.5 | 20.3 | 429 | 16 |
| A text prompt | 34.0 | 53.8 | 2,004 | 16 |

With nothing cached, the reference mix on that table and three nodes takes 820 store reads a query, against 1,297 in 0.1.0. But it takes up to 8 waves,
against 4, so its p99 is 1,253 ms, against 590. That is one run of 268 queries each, by `bench/reference.py` with `--cache-scale 0 --rate 5`.

## What the runs gained

The table gives the CPU time of a warm query on all nodes, beyond what they use when idle. It is one benchmark of release 0.2.0, with 200 queries of each kind, on
2M rows in 2,004 segments and 16 nodes. The column without runs is that of 0.1.0. The 32-core machine was very busy, so only large differences are meaningful.

| Query | CPU ms without runs | CPU ms | Segments visited | Nodes |
|---|---|---|---|---|
| One row by its key | 11.7 | 1.6 | 1 | 2 |
| A filter alone | 19.1 | 2.2 | 8 | 8 |
| The newest rows that pass a filter | 42.5 | 2.7 | 8 | 5 |
| A repeated count with facets | 28.9 | 2.1 | 8 | 8 |

```sh
bench/segments.py target/release/lakepin --rows 2000000 --max-segment-rows 1000 --vectors plain --cache-scale 3 --queries 200 \
  --kind key filter-only newest same-facets
```
