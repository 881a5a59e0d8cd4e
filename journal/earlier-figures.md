# The figures of releases 0.1.0 and 0.2.0

These were taken before the directory of cells, BM25 in the runs, the present disk cache and the present way of publishing. They do not describe
the present code, whose figures are on [the performance page](../docs/performance.md).

Measured on a 32-core AMD EPYC virtual machine. Three query nodes and an indexer share 8 pinned cores, the table has 10M generated
rows of 256 dimensions, and a store read takes 30 to 120 ms. [bench/README.md](../bench/README.md) has the other conditions.

The figures under [the reference mix](#the-reference-mix), and those for a node in trouble, are of release 0.2.0. The others are of
release 0.1.0 and were not measured again, although vector queries became dearer in 0.2.0. Each is one run, unless it says otherwise. The machine was shared with a second benchmark and with tests
that were not pinned, so both lakepin and Lance may be understated. Trials last 4 to 15 s, or about a minute when cold or with a writer.

## Targets

| What | Target | Measured | |
|---|---|---|---|
| Reference mix at 800 q/s | p99 ≤ 140 ms, and 3.5 CPU ms a query | See [below](#the-reference-mix) | **missed** |
| The same, 3M rows of 768 dimensions | p99 ≤ 200 ms | 134 ms (`30b85b3`) | met |
| Recall@10 of each kind of query | ≥ 0.95 | See [below](#the-reference-mix), and [its limits](searching-by-marks.md#limits) | met |
| The same, 3M × 768 | ≥ 0.95 | ≥ 0.992, with none of 363 wrong (`30b85b3`) | met |
| One of four nodes killed; the other three | p99 < 400 ms, no failure | 138 to 209 ms and none, in three runs on 3M rows | met |
| One paused for 5 s | the same | 215 to 317 ms and none | met |
| One slowed tenfold | the same | 179 to 270 ms and none | met |
| One refused by the store | the same, and it is not ready | 244 to 296 ms and none; not ready after 1.1 s | met |
| Combined queries a core | ≥ 3× Lance | 44×, 40× at `30b85b3` and 59× at `841de3e`, whose peak did not hold in a repeat; 37× at 3M × 768 | met |
| Vector only | ≥ 2× Lance | 7.3×; 2.2× at 3M × 768 (`6af0018`) | met |
| BM25 only | ≥ 2× Lance | 8.7×, and 7.5× at `30b85b3`; 5.2× at 3M × 768 (`6af0018`) | met |
| Store requests, warm combined query | ≤ 15 | 4.6 to 5.9; 6.2 at 3M × 768 | met |
| First query with empty caches | ≥ 4× sooner than Lance | 32×, and 28× at `841de3e`; 18× at 3M × 768 | met |
| Rows indexed per CPU-second | ≥ 3× Lance | 6.7×, and 7.3× at `841de3e`; 4.6× at 3M × 768 | met |
| Index size | ≤ 25% of the raw bytes | See [below](#the-reference-mix) | met |
| Twice the peak load | answers ≥ 90% of the peak | See [sharing a cluster](figures-of-0.3.0.md#overload) | met |
| The same | refusals have a p99 under 100 ms | The same page, which also has greedy clients and a store that stalls | met |
| Nothing cached, 2,000 segments | p99 < 400 ms (500 with `like`), at most 400 reads | See [the runs](directory-runs.md) | **missed** |
| Mounted memory | ≤ 8 bytes a row | 8.1, plus 17 MB (`62270d9`) | **missed** |
| Commit to searchable at 200,000 rows/s | p99 ≤ 10 s | 5.0 s (`30b85b3`) | met |
| The same, while the planning indexer is killed | p99 ≤ 10 s | 6.9, 6.9 and 7.4 s from 2M rows; 5.8 to 7.3 s from 48M (`de55ebf`) | met |
| Compaction of 10M rows under load | no refusal; ≤ 25% of indexing's CPU | no refusal; 38% (`30b85b3`) | **missed** |
| Eight indexers of one core against one | ≥ 6× | 6.2× to 6.6× on 60M rows, 6.0× to 7.1× on a backlog of 40M; 4.6× to 5.0× on 10M (`de55ebf`) | **missed** on 10M rows |

The tables of 40M to 60M rows have 8 dimensions. The journal has the commands for
[the killed indexer](freshness.md) and [the eight indexers](indexer-coordination.md).

## The reference mix

```sh
bench/reference.py target/release/lakepin --cores 24-31 --warm-up 12 --seconds 10 --check 30
bench/peak.py target/release/lakepin --cores 24-31 --warm-up 12 --seconds 5
bench/failure.py target/release/lakepin --rows 3000000 --cores 8-23 --node-threads 4 --max-segment-rows 200000 --warm-up 5 --seconds 15
```

At 800 q/s a query takes 4.4 store reads in one wave. The peak is the highest rate with a
p99 under 400 ms.
The reference disks barely hold two copies of the index. A node that owns half of the table's files has no room for its last second
copy, and if that segment's first owner fails, queries wait about half a second for it.

The table alternates with release 0.1.0, three runs each at 800 q/s, on a machine that ran nothing else. Both search the same
table, which has rare events. No query failed, and none of the 425 checked answers of each run was wrong.

| | 0.1.0 | 0.2.0 |
|---|---|---|
| Recall of prompts for a rare event | 0.655, 0.652, 0.670 | 1.000 in each |
| Recall of `like` for a rare event | 0.900, 0.897, 0.903 | 1.000 in each |
| Lowest recall of any other kind | 0.990 | 0.980 |
| p99 | 161, 144, 162 ms | 211, 152, 191 ms |
| CPU ms a query | 5.1, 5.4, 5.4 | 9.1, 7.4, 8.9 |
| Peak memory of a node | 455 to 512 MB | 569 to 706 MB |
| Rows indexed per CPU-second | 138,000, 104,000, 125,000 | 90,000, 106,000, 103,000 |
| Index size, of the raw bytes | 18.3% | 19.2% |

Vector search takes about two fifths of the nodes' CPU. At this rate the 8 cores are nearly full, which raises the p99. The plot is of 0.1.0.

![p99 latency against load, on 8 cores](latency.svg)

## Beside Lance

```sh
trials="--cores 16-23 --warm-up 8 --seconds 4 --check 50"
bench/versus_lance.py target/release/lakepin $trials --lance-indexes sq --kinds typical-values bm25
bench/versus_lance.py target/release/lakepin $trials --lance-indexes rq7 --kinds vector-new
```

pylance 15.0.0, at the highest rate tried that kept the p99 under 400 ms. lakepin's recall was 0.998 for each kind with a vector.

| Query | lakepin q/s | CPU ms | Refused in a repeat | Lance q/s | CPU ms | Lance's index and recall |
|---|---|---|---|---|---|---|
| Combined | 3,067 | 2.5 | 5% | 69 | 98 | IVF_SQ, 704 probes or more: 0.968 |
| Combined, 3M × 768 | 2,699 | 2.7 | none | 73 | 51 | IVF_SQ, 256 probes or more: 0.968 |
| Vector only | 2,723 | 2.6 | 25% | 374 | 15.8 | IVF_RQ with 7 bits, 160 probes, refined: 0.955 |
| BM25 only | 4,791 | 1.6 | 8% | 550 | 9.0 | |

Three of these peaks did not hold when repeated, so do not plan on them. Trials at 2,191 combined, 1,945 vector and 3,686 BM25
queries a second had a p99 of at most 142 ms. Lance's vector-only run met the machine at its busiest, and an earlier one reached
581 q/s. The lower rates against Lance's best give 32×, 3.3× and 6.7×.

The combined ratio depends on the data. Here the filter leaves few rows, spread over all of Lance's partitions, so it needs
hundreds of probes. On an easier table its combined query took 10 CPU ms. lakepin has no setting to trade recall for cost.

![Recall against CPU time, for the combined query](recall.svg)

| | lakepin | Lance | lakepin, 3M × 768 | Lance, 3M × 768 |
|---|---|---|---|---|
| First query, three runs | 366 to 420 ms | 11.8 to 12.1 s | 344 to 367 ms | 6.5 to 6.8 s |
| The same, with start-up | 1.15 to 1.23 s | 12.0 to 12.3 s | 1.07 to 1.19 s | 6.6 to 7.0 s |
| Rows indexed per CPU-second | 176,000 | 26,000 | 86,000 | 19,000 |

The first query runs on nodes that have no caches, and on a newly opened Lance table. Start-up counts from the start of our
processes, or of Lance's opening.

## While the table changes

```sh
bench/reference.py target/release/lakepin --cores 24-31 --ingest 200000 --cache-scale 2 --warm-up 10 --seconds 45
bench/reference.py target/release/lakepin --cores 24-31 --compact --warm-up 10 --seconds 55
```

At `30b85b3`, with 800 q/s on the same 8 cores and no query refused:

| Change | Commit to searchable | Query p99 | Indexer's CPU |
|---|---|---|---|
| 200,000 new rows a second | median 4.0 s | 134 ms | 90 s for 55 commits, with merges. No writer's commit failed |
| All 10M rows rewritten in a new order | 8.5 s | 158 ms | 17 s, against 45 s for the first indexing |

## A large lake

```sh
bench/large_lake.py files target/release/lakepin --seconds 60    # and with --files 2000
bench/large_lake.py upserts target/release/lakepin --files 10000 --file-rows 100 --seconds 60
bench/large_lake.py upserts target/release/lakepin --files 200 --dimensions 2 --seconds 60
```

These are single runs with one indexer and one node of four threads each, on a 32-core machine that was overloaded by other work.
One writer makes all commits. In the first table the files have four rows each, both tables have 5,000 snapshots, and the
node's disk cache was cut to 16 MiB so that warming it would not be counted.

| 8 appends a second | 2,000 files | 500,000 files |
|---|---|---|
| Commit to searchable, p99 | 3.1 s | 3.0 s |
| CPU a commit: indexer, node | 19 ms, 19 ms | 22 ms, 21 ms |
| Bytes that the indexer moves for a lone append: table metadata, all else | 4.0 MB, 41 KB | 4.0 MB, 607 KB |
| The same for the node | 4.5 MB, 47 KB | 4.0 MB, 65 KB |
| Peak memory: indexer, node | 232 MB, 152 MB | 1,278 MB, 594 MB |
| From a new planner's start until a waiting commit is served | 3.1 s | 4.5 s |
| From an empty node's start until it is ready | 11.5 s | 11.6 s |

| An upsert of 100 random keys a second, with 5,000 delete files | 10,000 files | 20M rows |
|---|---|---|
| Commit to searchable, p99 | 2.4 s | 2.4 s |
| The indexer's CPU a commit | 145 ms | 66 ms |
| The table's first upsert, which reads every key | 7.1 s | 5.2 s |

Upserts on 160M rows and a commit of 100M rows, which are the script's defaults, have not been measured.

## Several machines

The machines were virtual AMD EPYC ones, whose speed varies by up to a factor of two. Their network went through a tunnel
that moves 230 to 640 MB/s a machine, and their disk caches fitted in the page cache. The table is [the sandbox's](../docs/sandbox.md),
with 256 dimensions, and a store read takes 30 to 120 ms. Queries are the reference mix. Each figure is one run, of commit 5e208d7
unless it names another. [The sandbox](../bench/README.md#the-sandbox-on-several-machines) has the commands.

### Ten minutes of ingest and failures

Twelve query nodes of 8 cores answered 800 queries a second while the table grew by 200,000 rows a second, from 101M to 223M rows,
with relabelling, compaction and expiry. In the second half a query node was destroyed, one was paused, one was cut off, and the
planner lost power. A load balancer passed over nodes that failed its health check. The caches were 10% (memory) and 50% (disk)
of the indexed columns' last size.

| What | Target | Measured |
|---|---|---|
| p99 | < 400 ms, also in the seconds of a fault | 166 ms, and 324 ms in the worst second |
| Failed queries | | 0 of 479,828 |
| Answers checked against a full scan | | 654, none wrong. Recall was at least 0.976 for each kind |
| Commit to searchable | p99 ≤ 10 s | median 5.8 s, p99 10.6 s: **missed**. The later, faster takeover of the planner was [measured on one machine](#targets) only |
| Busy cores | | query nodes 15, indexers 2.3, writers 1.9, store 1.8 |
| Segments | | 211 at most, and 190 at rest |
| A node's peak memory | | 3.0 GB, with a cache of 1.8 GB |

### Cost as the table grows

| Rows | Query nodes | Queries a second | p99 | CPU a query, all nodes |
|---|---|---|---|---|
| 10M | 11 of 8 cores | 800 | 132 ms | 7.2 ms |
| 223M | the same | 800 | 191 ms | 22 ms |
| 30M, at 330e3c2 | 1 of 8 cores | 400 | 172 ms | 7.3 ms |

22 times the rows cost 3.1 times the CPU, against a target of 4 for 10 times. Part of the first line is the cost of asking 11 nodes,
so fewer would show a larger ratio. The index takes 211 bytes a row. Five indexers of 4 cores built that of 101M rows in 76 s. The
node with 30M rows held 3.0 GB of memory and 7.4 GB on disk.

**Give the disks 2.5 times the index or more, counted without the nodes that may be down.** With less, some segments have one
warm copy. When that one's node fails, queries wait while another copies it, which took half a second for 131 MB. If the
remaining disks cannot hold even one copy and the narrow columns, some queries are refused.

### A thousand nodes

`bench/stampede.py --seconds 10 --max-segment-rows 1000000` runs 1,000 query processes on one machine of 32 cores, with 1M rows and 800 queries a second.
Only a few dozen of them then hold segments. Without the last flag all do, which has not been measured.
These are three runs of commit cb9f2f4. No query failed.

| Event | Served everywhere (target 5 s) | Reads of each new byte (target 3) | p99 (target 400 ms) |
|---|---|---|---|
| An append | 2.2 to 2.9 s | 2.0, and 3 for one object | 128 to 134 ms |
| A merge | 1.9 to 2.3 s | 2.0, and 3 | 140 to 142 ms |
| A compaction of the whole table | 1.9 to 2.1 s | 2.0, and 3 | 128 to 137 ms |
| A restart with empty caches | **5.8 to 7.2 s**, from starting the first process | 2.0 to 2.1, and **15 to 22** for one object | 130 to 131 ms |

The catalog was read 16 to 18 times a second, and once more by each node at its start. An idle node had 37 MB resident (target 40), and 43 MB
on another machine. 7 MB of that is its own, and the rest is the shared program.

| On several machines, one run each | Served everywhere | Reads of each new byte | p99 |
|---|---|---|---|
| 1,000 processes on 62 machines, 800 q/s, at a9d2d5f: an append, a merge, a compaction | 1.4 to 2.6 s | 2.0 | 332 to 553 ms |
| The same, starting with empty caches | 18 s | 2.0, and 12 for one object | 554 ms |
| 998 machines of one core, at facba00: starting | | 2.04, and 17 for one object | |
| The same, 800 q/s | | over 100 | about 90% of queries timed out |

Those commits let every node sample recall at once, which [overloads the owners](stampede.md#one-machine-at-800-queries-a-second),
and let nodes read the store in place of busy owners. Release 0.1.0 does neither, but has not run on a thousand machines. Treat this size as unproven.

## Extrapolated: 30 billion rows of 768 dimensions

The load is 800 queries and 200,000 new rows a second. The vector part takes [503 bytes a row](vector-clustering.md#columns) instead of 178.
CPU at 768 dimensions was not measured on a cluster, so it is given as a range from one to three times that at 256.

| What | Estimate | From |
|---|---|---|
| Index | 16 TB | 536 bytes a row |
| Segments | 1,900 to 5,600 | 16M rows at most, and merges leave a segment alone at a third of that |
| Query nodes | 1,000 | 30M rows each |
| Disk cache a node | 50 GB | three times its share |
| Memory a node | 16 GB | a 9 GB cache, as large a share of the indexed columns as was measured, and [the rest](../docs/operations.md) |
| CPU a query | 3 to 9 s | every node searches its share, at 1 ms for 10M rows of 256 dimensions |
| Cores a node | 5 to 15 | 800 queries a second at half load |
| Indexers | 5 to 14 cores | 2.3 to 7 busy, and as many to catch up |
| First indexing | 6 to 19 hours on 5 indexers | 1.3M rows a second |
| Store reads for queries | 3,700 a second | 4.6 a query, against 4.0 at 10M rows |

| Cost a month | At an assumed price of | Estimate |
|---|---|---|
| Query nodes | $0.04 a core-hour | $150,000 to $440,000 |
| Indexers | the same | $150 to $410 |
| Store reads | $0.40 a million | $3,900 |
| Index storage | $0.023 a GB | $370 |

## What was expected to break first

1. **Every query asks every node.** That is 97% or more of the cost above, and it falls in proportion to the query rate. It also makes
   the slowest of 1,000 nodes set each query's latency, and gives each node 2,000 connections. Each node that is asked costs about
   half a millisecond however few rows it holds, so fewer and fuller nodes are cheaper. [A directory of cells](cell-directory.md)
   did not help. So split such a table into several, by time or by site, and search only those that matter.
2. **A segment is one object.** At 16M rows it has 8.6 GB, so a copy takes over a minute at 100 MB/s. With two to five a node,
   the fullest node also has about 1.6 times the mean load. `--max-segment-rows 2000000` keeps to the size that was tested.
3. **The planner is one process.** For each snapshot it goes through all of the table's data files. There would be about
   200,000, and about 6,000 were tested. Every query node also holds an entry for each.

## The vector search alone, in release 0.2.0

These came from `vector_recall reference --rows 10000000 --queries 40 --event-frames 1`.
The table gives one run on one core of a shared AMD EPYC virtual machine, with 10M frames in 10 segments and a `limit` of 10. An event
lasts one frame, and its strength is how far it moves that frame. Neighbouring frames are 0.115 apart.

| Query | Recall | Cells | Warm CPU | Recall on `curved` frames |
|---|---|---|---|---|
| `like` | 1.000 | 141 | 1.0 ms | 1.000 |
| `like`, 2% of episodes | 1.000 | 414 | 1.1 ms | 1.000 |
| A frame of a new episode | 0.995 | 313 | 1.1 ms | 1.000 |
| The same, 1% of rows | 0.997 | 870 | 2.4 ms | 0.988 |
| The same, the farthest quarter of episodes | 0.997 | 2,285 | 9.1 ms | 0.990 |
| A text prompt | 0.992 | 1,034 | 11 ms | 0.997 |
| A frame less the mean of its episode | 0.997 | 1,029 | 8.9 ms | 0.997 |
| A prompt for an event of strength 0.15 | 0.990 | 2,040 | 24 ms | 0.997 |
| A prompt for an event of strength 0.6 | 1.000 | 427 | 9.6 ms | 1.000 |
| `like` a frame with an event of 0.6, in other episodes | 1.000 | 1,012 | 9.4 ms | 1.000 |
| The lowest of all 29 kinds | 0.981 | | | 0.988 |

## A billion rows, with the first directory of cells

The table has 1,004,800,000 rows. Its index has 503 segments and takes 232 GB, with a directory of cells of 4.7 GB in four stripes. Thirty-two query nodes have 4 virtual cores,
16 GB, `--cache-memory 3GB` and `--cache-disk 20GB` each, and 72 machines of one core are the store. That is a quarter more disk than the reference
caches allow, and the caches were warm. The hosts were shared, and in the later runs they took up to a quarter of some machines' time.
[Sizing](../bench/README.md#a-billion-rows) has the commands.

| Code and table | Runs at 800 q/s | CPU ms a query | p99 | Failed |
|---|---|---|---|---|
| `fd95c89`, freshly indexed | 15, 15 and 30 s | 52.8, 52.0, 53.7 | 312, 309, 290 ms | None |
| `fd95c89`, later | One after a full scan, and one after ingest | 60.9, 64.2 | 497, 735 ms | 0 and 6 queries |
| `bc57490`, grown to 1,047.8M rows in 527 segments | 20 s, three times | 66.4, 66.4, 66.6 | 469, 410, 415 ms | None |
| `bc57490`, with 66 new segments not yet covered by the directory | Three | | | 4 to 6%, as overloaded |

`bc57490` scans a few more cells, for the sake of recall. The present search also takes [its closer look](searching-by-marks.md#how-a-search-chooses-cells) at five times as many rows, which no figure on this page includes. How much of the rise comes from the code, the table's state or the hosts is not known.
In the first row the median was 152 ms. The busiest node used 1.3 to 1.6 times the mean CPU time there, and 1.4 times in the third. The highest possible rate was not measured.

With disk caches of 16 GB, release 0.2.0 took 1,600 CPU ms a query on such a table, and a quarter of its queries failed at 40 q/s. Release 0.1.0 took 355 CPU ms, and 7% failed at 200 q/s.

### Each kind of query

Of the 30 s run of `fd95c89`, 1,397 answers were checked against a full scan, 79 to 130 of each kind. None had a wrong row, field or score. [The sandbox](../docs/sandbox.md) describes the kinds.

| Kind | Recall@10 | p99, ms | Kind | Recall@10 | p99, ms |
|---|---|---|---|---|---|
| `typical-like` | 0.995 | 327 | `anti-correlated` | 0.980 | 245 |
| `typical-values` | 0.982 | 287 | `prompt` | 0.957 | 281 |
| `vector-own` | 0.999 | 228 | `time-window` | 0.986 | 279 |
| `vector-new` | 0.994 | 245 | `rare-like` | 0.995 | 390 |
| `broad-filter` | 0.992 | 241 | `rare-prompt` | 0.985 | 299 |
| `narrow-filter` | 0.994 | 219 | `bm25` | Exact | 159 |
| `correlated` | 0.991 | 231 | `key` | Exact | 78 |

Of the last run of `bc57490`, 1,392 answers were checked in the same way, and none was wrong. Prompts had a recall of 0.943, and every other kind 0.972 or more.

### Where the time goes

The row fetch alone takes about 110 ms at the median and 130 ms at the p99. Before it, the search waits for the slowest of 32 nodes in each of two or three rounds.

In a node's profile the directory takes about 30% and the kernel 23%, and the rest is flat. On these machines a call between nodes costs about 0.2 ms, and a scattered line
of memory costs 250 to 380 ns, or 7 to 14 ns if it is prefetched. The hardware's limit for this design is about 3.5 CPU ms a query.
That is an estimate, which prices the bytes, scattered lines and calls of each stage at the best speeds measured on a faster machine.

### While rows arrive

Writers added 200,000 rows a second, and two machines of 8 cores indexed them. Each row is one run of 35 s.

| Code | Queries a second | Result |
|---|---|---|
| `fd95c89` | 800 | 23% of queries were refused as overloaded, with 46 cores in use |
| `bc57490` | 400 | None failed. A query took 89.5 CPU ms against 73.9 without ingest, which is 1.21 times, and the p99 was 1,538 ms against 329 |

Commit to searchable had a median of 10.7 s and a p99 of 14.3 s. [The journal](directory-of-cells.md#ingest) has the causes.
