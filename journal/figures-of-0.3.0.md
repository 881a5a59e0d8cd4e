# The figures of release 0.3.0

These figures are of release 0.3.0 unless they say otherwise. Those of the present code are on [the performance page](../docs/performance.md).

All tables are [generated](../docs/sandbox.md), with 256 dimensions, and a store read takes 30 to 120 ms. The machines are virtual AMD EPYC ones, whose speed varies by up to a factor
of two. CPU time is summed over all query nodes. [bench/README.md](../bench/README.md) has the other conditions.

## Targets

The sections below have the figures.

| Condition | Target | Result |
|---|---|---|
| [A billion rows](../docs/performance.md#a-billion-rows) at 800 q/s | No query fails | Met on a settled table with warm caches |
| | p99 ≤ 200 ms | **Missed** |
| | At most 50 CPU ms a query, and later 10 | The first is met, and the second **missed** |
| | No node uses over twice the mean CPU time | Met |
| | A peak of 5,000 q/s | **Missed** |
| | Recall@10 ≥ 0.95 for each kind | Met, also with `distinct_by` and with counter-examples, but only just for anti-correlated filters |
| [The same with 200,000 new rows a second](#while-rows-arrive-and-nodes-fail) | At most 1.25 times the CPU time | Met |
| | No query fails, and searchable within 10 s | **Missed** |
| | With faults, no second has a p99 over 400 ms | **Missed** |
| [10M rows](#ten-million-rows) at 800 q/s | p99 ≤ 140 ms | **Missed** |
| | No more than release 0.1.0's 4.8 CPU ms, and later 3.5 | **Missed** |
| | Recall@10 ≥ 0.95 for each kind | Met |
| | An index within 25% of the raw bytes | Met |
| [4M and 40M rows](#ten-times-the-rows) | At most twice the CPU time for ten times the rows | Met |
| | At most 10 CPU ms a query | Met at 4M rows, and **missed** at 40M, on a busy machine |
| [2,000 segments, nothing cached](#nothing-cached) | p99 < 400 ms (500 with `like`), in three waves | **Missed** |

[Some other targets](#not-measured-on-this-release) were not measured on this release.

## A billion rows

The table has 1,049,800,000 rows, of which the last 45M arrived by ingest. Its index has 532 segments and takes 242 GB, with a directory of cells in four stripes. Thirty-two query nodes have
4 virtual cores, 16 GB and `--cache-memory 3GB` each, and 72 machines of one core are the store. The binary is a plain release build of `db2194b`.
[Sizing](../bench/README.md#a-billion-rows) has the commands.

The hosts were shared. Each of three times that it was looked at, the worst query machine had lost 33 to 45% of its time to others, and it was another one each time. The machines also take back
page cache that lies idle, so second layers mostly came from the disk.

| `--cache-disk` | CPU ms a query | Median | p99 | Failed | Busiest node |
|---|---|---|---|---|---|
| 16 GB, the reference, which holds about half of the second copies | 48.8, 48.3, 46.9 | 156 to 161 ms | 549, 440, 519 ms | None | 1.4 times the mean |
| 20 GB, which holds both copies | 48.8, 49.6, 48.7 | 149 to 150 ms | 260, 257, 300 ms | None | 1.3 to 1.4 times |

Each line has three runs of 20 s at 800 queries a second. They followed a restart of all nodes and a first load of 40 to 45 s, which had a p99 of 3.3 s and 242 failures at 16 GB, and 861 ms and none at 20 GB.
A later run of 4 s at 16 GB had a p99 of 243 ms, so the hosts decide much of the difference between the lines.

At 16 GB, 1,200 queries a second were all answered with a p99 of 423 ms. At 1,600, 6% failed. Release 0.2.0 took 1,600 CPU ms a query on such a table, and a quarter of its queries failed
at 40 a second. Release 0.1.0 took 355 CPU ms, and 7% failed at 200 a second.

### Recall

In the second run of [the last section](#while-rows-arrive-and-nodes-fail), 1,334 answers were checked against a full scan, 59 to 102 of each kind. None had a wrong row, field or score. That run was of `3278abb`,
whose directory stopped a little sooner. [The sandbox](../docs/sandbox.md) describes the kinds.

| Kind | Recall@10 | Kind | Recall@10 |
|---|---|---|---|
| `typical-like` | 0.988 | `anti-correlated` | 0.955 |
| `typical-values` | 0.988 | `prompt` | 0.971 |
| `vector-own` | 1.000 | `time-window` | 0.988 |
| `vector-new` | 0.996 | `rare-like` | 0.998 |
| `broad-filter` | 0.995 | `rare-prompt` | 0.995 |
| `narrow-filter` | 0.996 | `like-unlike` | 0.997 |
| `correlated` | 0.996 | `one-an-episode` | 0.981 |

### Where the time goes

`bench/fleet.py kinds 800 mix` prints this table. The total is that of a load of 4 s. The stages are means of the `explain` of 64 queries, so a few dear ones move them by a third.
A limit prices a stage's lines of memory and its calls at the best speeds that `bench/limits.py` measures on one of the machines: 27 GB/s, and 44 µs a call.

| Stage | Calls | Work | CPU ms | Limit, ms |
|---|---|---|---|---|
| `cells` | 2.6 | 1.5M entries | 14.6 | 3.7 |
| `scan` | 29.0 | 3,000 cells | 20.2 | 1.6 |
| `rows` | 4.9 | 3.8 store reads | 3.8 | 0.3 |
| `words`, for BM25 | 0.9 | | 1.5 | 0.04 |
| The other stages | 1.5 | | 0.5 | 0.1 |
| Sockets, HTTP and the runtime | | | 6.4 | Counted with the calls |
| **All** | 39 | | **47.1** | **5.7** |

A node's profile is flat. Its largest cause is that a node runs each short call with cold caches: a scan of a few cells in 16 segments takes about 0.2 ms, and the call as much again. BM25 alone takes 24 CPU ms, and one key 3.7.

The row fetch takes about 110 ms at the median and 150 to 170 ms at the p99. Each scan before it waits for the slowest of 32 nodes, which leaves a p99 of 200 ms out of reach while any host is busy.
[The journal](second-layer.md) has the designs that were tried.

### While rows arrive and nodes fail

Four machines of 8 cores wrote and indexed 200,000 rows a second. Each line is one run.

| Load and faults | Code and disk | Result |
|---|---|---|
| The mix at 800 q/s for 35 s, with no fault | `3278abb`, profile-guided, 16 GB | A query took 45.1 CPU ms, against 42.5 just before. Twenty of 27,802 failed while they waited for the store, and the p99 was 1.9 s. Commit to searchable had a median of 9.7 s and a p99 of 18 s. In a run of slightly earlier code, 259 of 23,968 failed, and that p99 was 36 s |
| All kinds in equal shares at 400 q/s for 60 s. One node was paused, one killed and one cut off, and the planner was killed | The same | 16% failed, from the first second on. Nodes read 4 MB a query from the store, whose small machines left reads unanswered for seconds |
| The mix at 800 q/s for 160 s, with the events below | `db2194b`, 20 GB | 2.6% failed, all within 16 s. None of 364 checked answers was wrong, and the lowest recall of a kind was 0.958, over 26 answers |

In the last run no query failed during ingest alone, a new index on another table, or 15 ms more on all that the nodes sent. Single seconds then had a p99 of 270 to 1,320 ms.
The failures came while the catalog was down for 12 s and one node restarted without it, and ended about 4 s after its return. Their cause was not traced. The writers stopped at that outage.
For the last minute only one node could reach the catalog, and no query failed.

## The size of those query nodes

Size the disks and the memory by the rows, and the cores by the queries. Count only the nodes that are left when some are down.

| Resource | Rule | At a billion rows on 32 nodes |
|---|---|---|
| `--cache-disk` | All disks together hold two copies of the index. Give them 2.5 times, for merges and uneven shares | The index has 232 GB, so the rule gives 18 GB a node |
| `--cache-memory` | 60% of it holds the signs of the node's share of the rows, which take one bit a dimension | The signs take 1 GB a node, and the nodes had 3 GB |
| Stripes | A node keeps the entries and marks of each [stripe](directory-of-cells.md#serving) that it owns in memory, outside `--cache-memory` | A stripe takes about 1 GB, and a node owns one stripe on average |
| Other memory | [11 bytes for each row that the node owns, and 3 GiB](../docs/operations.md#memory) | About 3.6 GB |
| Page cache | What is left holds the node's share of one copy of the index, so that queries seldom wait for the disk | That share is 7.3 GB, and the nodes had 16 GB in all |
| Cores | Queries a second times the [CPU time of a query](../docs/performance.md#a-billion-rows), and at least twice as many again for bursts and failures | The nodes had 4 each, of which a third to two fifths were busy |

The last column is worked out from the measured sizes of the index, which has 503 segments and a directory of 11 GB in six stripes.

- **A table uses only [as many nodes as it needs](homes.md#placement),** and at least 16. Others help once its load has lasted long enough for them to copy it.
- **With less disk,** some segments have one warm copy. When that one's node fails, queries wait while another copies it. If the disks cannot hold
  even one copy, queries read the store, and each such wave adds the store's latency.
- **With less memory,** the signs that do not fit are read through the caches like any other block, which costs more CPU time.
- **Prefer fewer and larger nodes.** A vector query calls every node that owns one of its cells, and a call has a cost of its own.
- **A segment is one object,** so a large one takes long to copy, and a node that holds few has an uneven share of the load. The measured segments had 2M rows on average.

## Indexing the billion rows

Thirty-two indexers of 4 threads indexed the billion rows in about 4.5 minutes, and built the directory of cells in about 1.5 more. Queries are answered
meanwhile, but cost more until `uncovered_segments` in the table's status has fallen to a few. [Indexing](../docs/architecture.md#a-commit) says what `--memory` bounds.

## Ten million rows

This section is of `2eac5d0`. The next two are of the earlier `fd95c89`, and were not measured again.

```sh
bench/reference.py OLD NEW --repeats 3 --cores 24-31 --warm-up 12 --seconds 10 --check 30
```

Three query nodes and an indexer share 8 pinned cores of a machine that runs nothing else, and answer 800 queries a second. The runs alternate with release 0.2.0,
three each, on the same table. No query failed, and none of the 425 checked answers of any run was wrong.

| | 0.2.0 | Now |
|---|---|---|
| CPU ms a query | 7.5, 7.7, 8.2 | 6.8, 6.3, 6.6 |
| p99 | 157, 158, 166 ms | 148, 145, 146 ms |
| Lowest recall@10 of any kind | 0.985 | 0.988 |
| Store reads a query, in at most one wave | 4.2 to 4.3 | 4.1 |
| Peak memory of a node | 562 to 639 MB | 521 to 610 MB |
| Rows indexed per CPU-second | 117,000, 113,000, 99,000 | 90,000, 98,000, 100,000 |
| Index size, of the indexed columns' raw bytes | 19.2% | 20.0% |

At this size a query takes 14% less CPU time than in 0.2.0, and indexing 16% more. One wave of store reads alone has a p99 of 120 ms.

## Ten times the rows

```sh
bench/sizes.py target/release/lakepin --rows 4000000    # and with --rows 40000000
```

Four nodes answer 200 queries a second, from segments of up to 400,000 rows. Each size is one run, at low priority on a 32-core machine that was overloaded by other work.
That raises CPU times, so do not compare them with the last section's. No query failed, and none of the 1,320 checked answers of either run was wrong.

| Kind of query | CPU ms, 4M rows | CPU ms, 40M rows | Recall, 4M rows | Recall, 40M rows |
|---|---|---|---|---|
| **The mix** | 9.7 | 13.8 | 0.996 | 0.991 |
| `typical-like` | 11.1 | 16.8 | 0.999 | 0.997 |
| `typical-values` | 11.8 | 15.2 | 0.998 | 0.989 |
| `vector-own` | 5.8 | 7.4 | 1.000 | 1.000 |
| `vector-new` | 7.4 | 9.1 | 0.998 | 0.995 |
| `broad-filter` | 7.8 | 9.5 | 0.994 | 0.994 |
| `narrow-filter` | 4.1 | 8.2 | 0.999 | 0.993 |
| `correlated` | 5.8 | 8.8 | 0.997 | 0.999 |
| `anti-correlated` | 9.0 | 14.7 | 0.988 | 0.983 |
| `prompt` | 16.6 | 20.3 | 0.993 | 0.981 |
| `time-window` | 3.8 | 10.8 | 0.995 | 0.976 |
| `bm25` | 2.7 | 4.2 | | |
| `key` | 1.6 | 2.7 | | |
| `rare-prompt` | 15.8 | 18.5 | 0.998 | 0.986 |
| `rare-like` | 7.7 | 18.7 | 0.997 | 0.998 |

## Nothing cached

```sh
bench/cold.py target/release/lakepin --cores 24-31 --seconds 45 --check 10
```

The table has 10M rows in segments of up to 5,000, and the three nodes have no caches. In one run of 247 queries on a quiet machine, the median was 373 ms and the p99 848 ms.
A query took 598 store reads and 135 CPU ms, in 4.1 waves on average and 8 at most. Three waves alone can take 360 ms on this store. No query failed, and none
of the 123 checked answers was wrong. An empty node gave its first answer 3.5 s after its start.

## A large lake

Each line is one run of 20 to 60 s on the slow store, with one indexer and one node. Other work kept the 32-core machine at a load of 110 to 200, so the times are upper bounds.
The commands are in `bench/`, and take the binary after their first word.

| Condition | Target | Measured | Command |
|---|---|---|---|
| 500,000 files, 5,000 snapshots and eight writers | Searchable with p99 ≤ 10 s | 6.5 s | `publishing.py starvation --files 500000 --snapshots 5000 --delay-ms 0 --threads 4` |
| A small commit there, against one in 2,000 files | At most twice the CPU and bytes | 1.2 times the CPU on the indexer, and 1.5 on the node. Both move the same bytes, nearly all of them the table's metadata. Without that, the indexer moves 9 times as many (545 KB) and the node 1.6 | `large_lake.py files --threads 8`, and with `--files 2000` |
| A new planner, and an empty node, at 500,000 files | Working within 15 s | 7.5 s and 13.9 s | The same |
| Eight writers, and a slow catalog | p99 ≤ 20 s | **Missed** on SQL catalogs. [Versions](#beside-other-writers) has the figures | `publishing.py starvation` |
| Writers beside lakepin | At least 95% of their commits | 94.5 to 102%, [likewise](#beside-other-writers) | `publishing.py writers` |
| An upsert of 100 keys a second, with 10,000 files and 5,000 delete files | p99 ≤ 10 s | 4.0 s. Not run on 160M rows | `large_lake.py upserts --files 10000 --file-rows 100` |
| A commit of 100M rows | Shared by all indexers, and no refusal if it is staged | Run with 2M rows only. Both of two indexers took part, and no query was refused | `large_lake.py backfill --files 16 --indexers 2 --threads 2` |
| Fifty idle tables on PostgreSQL, with twelve nodes and two indexers | 54 store requests and 62 transactions a second | 53.9, from two minutes after indexing, and 40 | `IDLE_TABLES=50 IDLE_NODES=12 IDLE_SECONDS=80 pytest -s tests/test_idle_tables.py` |
| An idle cluster on REST, with 100 namespaces | At most 3 requests a second | 2.0 | `publishing.py idle` |
| `exact` on one of 5,000 skipped snapshots | Built first | 4.5 s at the median, and 8.7 s at most | `publishing.py skipped` |

## Beside other writers

Each line is one command, `bench/publishing.py CONDITION BINARY`, with `--catalog rest` for the second column. The store is the slow one. The figures
are from dev builds on a busy 32-core machine. A range covers three runs, and other figures one.

| Condition | SQL catalog | REST catalog | Target |
|---|---|---|---|
| `starvation --delay-ms 500 --seconds 180`: p99 from commit to searchable, beside eight writers that each try to commit once a second, with this delay on the indexer's metadata requests. No query was refused | 35 s | Not measured | 20 s |
| `starvation --delay-ms 1200 --seconds 180`, and 45 s on REST | 52 s | 14.5 s | 20 s |
| In those runs, the writers' commits as a share of those that they make alone | 99 and 97% | 98% | 95% |
| `writers --seconds 120`: that share for one PyIceberg writer that never pauses, measured with and without lakepin at the same time | 94.5 to 102% | 101% | 95% |
| `idle`: requests a second of three nodes and an indexer, with 100 namespaces and one indexed table | | 2.0 | 3 |
| `skipped`: the longest of ten waits for `exact` among 5,000 skipped snapshots, in one run | 2.7 s | 3.0 s | |

The SQL catalog misses the target of 20 s there, because each of lakepin's commits must lock out the writers, and it commits seldom enough to leave them 95% of their throughput.

## Overload

**These targets have not been measured on a quiet machine.** The runs below shared a 32-core AMD EPYC VM with other work, which kept 40 to 75 threads busy and at times
left the nodes less than one of their eight cores. Five other runs, most at 800 q/s or under still more such work, failed many queries with nothing beside the mix, and are left out.

`bench/overload.py target/release/lakepin --rows 4000000 --cores 24-31 --rate 600 --seconds 8` runs three nodes with the reference caches. Each node's address space is capped at the
[documented bound](../docs/operations.md#memory). The reference mix runs at 600 q/s and not at the target's 800, since the peak on those shared cores was about 970.
Each cell lists the runs in order.

| Beside the mix | The mix's p99, ms | Its queries that failed | Greedy answers in 11 s | Peak memory of a node | Target |
|---|---|---|---|---|---|
| Nothing | 197, 157, 2,184 | None | | 598 MiB | |
| 5% of store reads stall for 1 to 2 s | Failed, 853 | 28%, none | | 1,248 MiB | Under 500 ms: **missed**. One run at 800 q/s gave 450 ms |
| 10% of store reads get SlowDown | 430 | None | | 609 MiB | |
| Large facets, on 256 connections | 196, 216 | None | 932, 2,912 | 516 MiB | 250 ms and none fails: met at this rate |
| Exports, the same | 231 | None | 144 | 1,155 MiB | Met at this rate |
| `exact`, the same | 1,117, failed | None, 68% | 21, 0 | 852 MiB | **Missed** |
| `IN` lists of 400,000 ids, the same | Failed | 12%, 93% | 52, 0 | 1,445 MiB | **Missed** |

At twice the peak, 1,103, 594 and 871 q/s were answered. Refusals had a p99 of 196 ms in the first run, and in the others some queries ran to their deadline. The targets
are 90% of the peak and 100 ms, so they are **missed**. No node aborted in any run. The loss of one of four nodes was
[last measured](serving.md#one-of-four-nodes-in-trouble) before the present admission.

In [the simulation](admission-on-many-nodes.md) of 32 nodes at 800 q/s, no query is refused while hosts take a quarter of eight nodes' time, one node is ten times
as slow, and all stall now and then.

A call between nodes takes 100 to 200 µs of CPU on both sides together, against a target of 40 (`bench/calls.py`, eight nodes,
800 q/s, on a busy machine whose runs gave 116, 145 and 191). [The journal](call-cost.md) shows where that goes.

## Other orders of rows

```sh
cargo run --release --bin corpus -- --rows 1000000 --brief
```

The *corpus* holds every table on which recall has failed. For each, it builds the segments and the directory in one process, and compares each kind of query with a full scan.
It prints the recall and the counted work. `--help` lists the tables, and the options for other metrics, orders of rows, small commits and deletes.
[`bench/recall.py`](../bench/README.md#hard-data) does the same on running nodes, with data that was made to be hard.

[Performance](../docs/performance.md) has the recall and the cost of each kind of query on running nodes.

These are single runs of release 0.3.0 under `sandbox load`, on a 32-core machine whose load was near 100, so CPU times are too long and differ by a fifth from run to run. `bench/sizes.py` makes such
tables with `--vectors curved`, `--streams 6667` and `--shuffle`. Recall is that of the worst of 14 kinds, `like-unlike` and `one-an-episode` among them, against a full scan.

| Table | CPU ms, the mix | Lowest recall | Answers checked |
|---|---|---|---|
| 4M rows of 256 dimensions in order | 8.7 | Not checked | |
| The same, curved | 7.5 | 0.983 | 589 |
| The same, with a third deleted after indexing | 8.1 | 0.989 | 442 |
| The same, as 6,667 streams | 16.3; the row fetch is over half of the rise | Not checked | |
| 9M shuffled rows of 256 dimensions | 59 | 0.987, of five kinds | 383 |
| 40M shuffled rows of 128 dimensions | 357, for those kinds in equal shares. This does not include the scan of all rows that far queries make | 0.980 | 146; the one node refused 238 more as overloaded |

With one frame an episode, 40M rows of 64 dimensions gave 0.990 or more for five kinds of 40 queries, at 290 to 1,230 CPU ms (`bench/recall.py --cases snapshots`).

Building takes 3 µs a row for episodes in order, 7 µs for 6,667 interleaved streams and 21 µs for shuffled frames. Those streams get 1.17 times
as many cells as the episodes in a segment of 2M rows, and 1.07 times at 8M (`cargo run --release -p lakepin-segment --example vector_cells`).
`tests/test_crowded_vectors.py` holds recall at 0.95
among thousands of near copies, and `tests/test_mixed_cells.py` for new, relabelled and interleaved rows, and for queries that were moved away from new rows.

## Not measured on this release

These targets have figures of [earlier releases](earlier-figures.md) only, or none. [bench/README.md](../bench/README.md) has a script for most.

| What | Target | Last result |
|---|---|---|
| Queries a core, beside Lance | 3 times as many combined, and twice as many by vector or BM25 | Met by 0.1.0, whose queries took about three fifths of the CPU time |
| Rows indexed per CPU-second, beside Lance | 3 times as many | Met by 0.1.0. Lance then indexed 26,000, which is under a third of today's rate |
| 3M rows of 768 dimensions at 800 q/s | p99 ≤ 200 ms | Met by 0.1.0 |
| One of four nodes killed, paused, slowed or refused by the store | p99 < 400 ms, and none fails | Met by 0.2.0 |
| Compaction under load | At most 25% of indexing's CPU time | **Missed** by 0.1.0, with 38% |
| 2,000 segments on 96 nodes, against 4 nodes | At most 3 times the CPU time | **Missed** by 0.2.0, with 6.7 times |
| 1,000 machines that all hold segments, at 800 q/s | p99 < 400 ms | **Missed** before 0.1.0, and not run since |
| 30 billion rows of 768 dimensions | At most 100 CPU ms a query | Never run. By one of its 34 stripes, [the directory of cells](directory-speed.md#thirty-billion-rows-of-768-dimensions) alone takes about 190 |
