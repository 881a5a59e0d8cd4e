# Measuring recall on live traffic

## The problem

Recall is the one promise that a node cannot check in each answer, and it can drift with the data and the queries. An
operator needs a figure from real queries. But the reference for that figure, an exhaustive search, reads every cell that holds a match.

Search time summed over three nodes, on the demo's table of 1M rows of 256 dimensions (release build, a heavily loaded machine):

| Query | Default | `exact` |
|---|---|---|
| Vector only | 1.8 to 2.7 ms | 345 to 668 ms |
| With a word and a filter | 1.6 ms | 45 ms |

## Options

| Option | Verdict |
|---|---|
| Rerun a fixed share of queries | Not built. By the table, one in a thousand already adds about 20% CPU at 1M rows, and the cost grows with the table |
| Rerun one query at a fixed interval | Not built. At 100M rows one sample would take half a minute of CPU and push 3 GB of codes through the memory caches |
| Search one random segment exhaustively, count the rows that beat the answer, and scale up | Not built. It would cover every query on any table, but a query's neighbours lie in few segments, so most samples would see nothing. It also needs a call that names part of a version. It is the next thing to try for large tables |
| Rerun when it is affordable, and pause by what it cost | Chosen |

## The choice

A node waits, takes the next vector query that it answers, and reruns it on the version that it pinned. Since scores are
exact, it keeps only the scores: a hit is right if it is no worse than the last of the exhaustive hits, which also settles ties.

The pause after a sample is 500 times its search time, so the cost is bounded whatever the table: a vector-only sample of
1M rows earns three minutes. A `count` beforehand tells whether the sample is affordable at all.

The first version bounded only the bytes that pass through the caches. With default caches on three nodes that admitted
24M rows. The measurement above, made afterwards, puts that at 8 CPU seconds, in steps that each hold a core. So the
matching rows are bounded too.

The price is a bias: on a large table only selective queries are sampled. `lakepin_recall_samples_total` shows how many
were left out, and `lakepin verify` measures broad queries against a scan of the Parquet files, away from the serving nodes
(17 s for the million rows above, checksums and coverage included).

## One budget for the cluster

The pause bounded each coordinator, but the cost falls on the owners, and a node's first sample had earned no pause at all. A thousand
nodes that started together [overloaded nine owners](stampede.md#one-machine-at-800-queries-a-second) 30 s later.

| Option | Verdict |
|---|---|
| A random first pause, longer in a larger cluster | Not built. A node that has waited stays ready, so all would sample when queries resume after a quiet night |
| Only the watchers sample | Not built. It sees nothing if clients use other nodes |
| In each period a node has the turn with a chance of one in the number of nodes, and loses it if no query comes | Chosen. An earned pause is multiplied by that number too |

## In detail, as of commit 6fa6e016

### Which queries are sampled

About every 30 s (`--recall-every-ms`), one node of the cluster takes the next vector query of up to 100 hits that it answers,
and runs it again with `exact` on the same version, in the heavy lane. `found` over `expected`, summed over the nodes, is then the recall of live traffic.
Fusion, later pages and partial answers are not sampled.

Live queries may seldom aim at the rows that were added or changed last. So each sample also searches with the vector of a row of one of the eight smallest segments.
`new_found` over `new_expected` is the share of that segment's true hits that those searches found.

The turn falls to any node, so there are fewer samples if clients use only some. A costly sample delays that node's next. Once each node has
had its first, the whole cluster thus spends at most 0.2% of one core on samples, and reads 100 kB a second for them.

A large table is searched again only in some of its segments, drawn at random, and the hits and misses there stand for all. They hold at most a million
matching rows in all (at 256 dimensions), and codes for a quarter of the memory caches. Of an index that exceeds half of the disk caches, they hold 16 MiB.
Such a figure needs more samples to settle, and errs on the low side.

| `outcome` | The query was |
|---|---|
| `measured` | Counted |
| `busy` | Left out, since the node's cores were full |
| `too_large` | Left out, since one segment exceeds those bounds, or since it has `distinct_by` and the whole table does |
| `failed` | Left out, since the second run failed |
