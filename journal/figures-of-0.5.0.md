# The figures and targets of release 0.5.0

These figures are of release 0.5.0 and of the commits that each section names, beside the targets that the project had set itself. Those of the present code are on [the performance page](../docs/performance.md).
The journal also has those of [release 0.3.0](figures-of-0.3.0.md) and of [earlier ones](earlier-figures.md).

Unless a section says otherwise, the table is [generated](../docs/sandbox.md#the-table), with 256 dimensions, and the queries are [the reference mix](../docs/sandbox.md#the-load). Caches are warm, and a store read takes 30 to 120 ms.
The machine is a virtual AMD EPYC with 32 cores. It was *quiet* if it ran nothing else, and times from a *busy* one are upper bounds. CPU time is summed over all query nodes.
[bench/README.md](../bench/README.md) describes the scripts and the other conditions.

## Forty million rows

```sh
bench/sizes.py BINARY --rows 40000000 --max-segment-rows 2000000 --cores 6-31 --rate 100 --settle 15 --warm-up 10 --seconds 15 --check 0 --kind typical-values prompt key
```

Each release ran on a quiet machine without AVX-512, but on different days. Release 0.4.0 ran three times. Release 0.5.0 ran twice, at commit 7704d081 and with shorter waits, and its answers were not checked. [The journal](cost-of-the-fixes.md) has a third run, which the machine's host disturbed.
In one run of commit d35e2dc7, 397 answers were checked. None was wrong, and the lowest recall of a kind was 0.987.

| | Release 0.5.0 | Release 0.4.0 |
|---|---|---|
| **CPU ms a query, the mix** | 10.6 and 12.3 | 24.4 to 25.4 |
| The typical query alone | 10.3 and 10.9 | 21.0 to 22.1 |
| A prompt | 27 and 28 | 180 to 188 |
| The index's share of the indexed columns' raw bytes | 20.5% | 20.0% |

The mix takes 0.46 times the CPU time of 0.4.0, which **misses** the targets of 0.4 and of a quarter. A look-up by key took 0.74 times [when it was last measured](release-0.5.0.md#forty-million-rows-and-lance), which **misses** a half.

## Ten million rows

```sh
bench/sizes.py BINARY --rows 10000000 --max-segment-rows 2000000 --cores 6-31 --rate 100 --settle 10 --warm-up 8 --seconds 12 --check 0 --kind typical-values prompt
```

At commit c1974d9a a query of the mix takes **9.0 to 10.4 CPU ms**, in three runs on a quiet machine without AVX-512. The machine's host disturbed the first, and no answer was checked. [The journal](cost-of-the-fixes.md#again-at-c1974d9a) has each run.

Each pair below took turns on a quiet machine with AVX2 and without AVX-512, three times each. [The journal](release-0.5.0.md#ten-million-rows-beside-040-and-010) has the command and each kind of query.

| CPU ms a query, the mix | The earlier release | |
|---|---|---|
| 8.3 to 10.4, at commit 4ecffb4e | 0.4.0: 15.5 to 16.5 | That is 0.54 times, which **misses** the target of a quarter |
| 7.2 to 7.6, at commit ef44f0ef | 0.1.0: 6.7 to 7.6 | Prompts for rare events have a recall of 0.998, where 0.1.0 has 0.76 |

## Ten times the rows

```sh
bench/sizes.py BINARY --rows N --dimensions 64 --max-segment-rows 2000000 --cores 6-31 --rate 100 --settle 15 --warm-up 10 --seconds 12 --check 0 --kind typical-values prompt
```

Each size ran twice on a quiet machine, with the vector search of commit 6f5ea6b5 and without link-time optimisation. The answers were not checked.

| CPU ms a query | 10M rows | 100M rows | Growth | Target |
|---|---|---|---|---|
| The mix | 8.3 and 8.6 | 24.1 and 24.8 | 2.9 | 2: **missed** |
| The typical query | 8.7 and 12.8 | 23.8 and 23.3 | 2.7 and 1.8 | 2: **missed** |
| A prompt | 24.2 and 22.6 | 89.8 and 82.9 | 3.7 | 4, and then 2: the latter is **missed** |

From 4M to 40M rows of 256 dimensions, release 0.5.0 grows 1.6 times for the mix, 1.5 for the typical query and 2.6 for a prompt.

## Beside Lance and Qdrant

```sh
bench/versus_lance.py BINARY --rows 3000000 --cores 24-31 --warm-up 5 --seconds 4 --check 30 --lance-indexes sq --kinds typical-values
```

Release 0.5.0 ran on a quiet machine. Queries were timed three times, and indexing once. The journal has [the trials](release-0.5.0.md#forty-million-rows-and-lance), and [the method for Qdrant](versus-lance.md#with-the-marks).

| | lakepin | The other | Target |
|---|---|---|---|
| Typical queries a second on eight cores, at 3M rows | 1,941 to 2,143, with a recall of 1.000 | Lance 15: 23, 34 and 92, with 0.980 | 40 times: **missed**, at 23 times Lance's best run. In the other two, it left most cores idle |
| Rows indexed a CPU second | 85,600 | Lance: 21,300 beside other work, and 32,300 in an earlier run | 3 times: **missed**, at 2.7 times the latter |
| CPU ms for a vector alone, at 1M rows on one node | 4.4 to 4.8, with the vector search of commit eed9840b on a busy machine | Qdrant, as a library in memory: 1.4 to 1.7 | Less: **missed** |

## A billion rows

Thirty-two query nodes with 4 virtual cores and 16 GB each ran commit aab598b0. Their hosts were shared and differed in speed, and their network was slower than a real one.
Each line is one run. [The benchmarks](../bench/README.md#a-billion-rows) have the commands, and [the journal](billion-with-marks.md) has the stages.

| Load | Measured | Target |
|---|---|---|
| 800 queries a second, twice for 15 s | The nodes were overloaded, and 8% and 3% failed. A query took 87 and 89 CPU ms | 25 CPU ms, and none fails: **missed** |
| 400 queries and 200,000 new rows a second, for 150 s | None failed, and the p99 was 986 ms | 200 ms at 800 a second: **missed** |
| From commit to searchable in that run | The p99 was 11.2 s | 10 s: **missed** |
| 828 answers of that run, against a full scan | None was wrong, and the lowest recall@10 of a kind was 0.965 | 0.95 |
| That load for 60 s, with a zone killed after about 12 s | 37% failed. None of 146 checked answers was wrong | None fails: **missed** |

[Release 0.3.0](figures-of-0.3.0.md#a-billion-rows) bore 800 queries a second at 47 to 50 CPU ms, but missed hits on harder tables.

## Ten billion rows

One run on 250 machines of 4 cores indexed 10B rows of 64 dimensions in 25M files, and served them from 247 nodes while 200,000 rows a second arrived.
It ended before the directory that vector search needs was built. So **the reference mix was not run, and no answer was checked against a scan.** [The journal](ten-billion.md#the-run) has the code, the conditions and the failures.

| What | Measured |
|---|---|
| The first indexing | It made 0.92 TB in 20 minutes. Twelve were lost to overloaded stores and a change of planner, and it had to be restarted by hand |
| From commit to searchable | At most 9.5 s for 41 commits, and up to 15 s while the nodes filled their disks |
| Look-ups by key, 200 a second, while a zone was killed | The p99 was 252 ms, and one of 4,356 failed |
| BM25, 50 a second, on nodes that were still copying | The p99 was 1.9 s, and one of 726 failed |
| One typical query, without the directory | 5.2 s |

[By arithmetic](ten-billion.md#thirty-billion-rows), a query on 30B rows of 768 dimensions would take 0.5 to 1.5 CPU seconds, which **misses** the target of 100 ms.
At 800 queries a second, that is 50 to 150 machines of 16 cores, or roughly $60,000 to $160,000 a month.

## Nothing cached

`bench/cold.py BINARY` sends five queries a second to three nodes without caches, on 10M rows in 2,001 segments.
The builds took turns on a quiet machine, three times each, and the older ran with `--seconds 25`. No query failed, and no checked answer was wrong.

| | Commit 4ecffb4e | Release 0.4.0 | Target |
|---|---|---|---|
| The most waves of reads, in a sample | 3 | 9 | 3 |
| Median, ms | 245 to 287 | 748 to 763 | |
| p99 of each run, ms | 403, 600 and 390 | 1,184, 1,315 and 1,130 | 400: **missed** twice |
| A query's reads | 2,020 | 3,000 | |
| A lone empty node's first answer, s | 6.7 to 7.0 | 4.1 to 4.3 | |

The machine's host was busy during the run with 600 ms. At commit 8b98b138, each node held 58 MB beside its headers, and one query of 350 took a fourth wave. [The journal](three-waves.md) has each kind of query.

## Ingest

```sh
bench/freshness.py BINARY --rows 4000000 --warm-up 10 --seconds 70
```

Three writers append 200,000 rows a second for 80 s, while a fourth relabels, compacts and expires. The builds took turns on a quiet machine, three times each. The answers were not checked.

| | Commit 6daa209b | Release 0.4.0 |
|---|---|---|
| From commit to searchable, median | 3.5 to 3.9 s | 3.7 to 4.5 s |
| The same for the slowest of about 95 commits | 6.6 to 7.0 s | 6.4 to 6.7 s |
| The indexers' CPU seconds | 477 to 510 | 442 to 511 |

So the index keeps up on about six cores, within the target of 10 s. A larger table merges its rows more often, and has not been run on this code.

## Very many data files

Each column is one run of `bench/many_files.py BINARY --files N` on a very busy machine. The last adds `--indexers 5 --stores 4`.

| With files of four rows | 100,000 | 1 million | 10 million | Target |
|---|---|---|---|---|
| The planner's peak memory in a first indexing | 265 MiB | 575 | 656 | 40 bytes a further file: **missed**, at 41 |
| A new planner has a commit served after | 3.4 s | 3.1 | 3.8 | 15 s |
| The same with an upsert, before all keys are read | 4.3 s | 6.7 | 33 | 15 s: **missed** |
| One empty node, and eight, answer after | 1.9 and 2.9 s | 4.4 and 5.0 | 10 and 16.5 | 15 s: **missed** by eight |
| 500 new files a second are searchable, at p99, after | 9.3 s | 6.4 | 7.9 | 10 s |
| The first upsert, by a key that the schema does not name | 4.8 s | 7.5 | 26 | |
| The removal of a fifth of the files | 4.6 s | 17 | 47 | |

If any file may hold any key (`--key-bounds 0`), the first upsert on 100,000 files takes 22 s.
The node that owned all 10 million files peaked at 6.5 GiB. One that owns no segment took 60 MiB, with 100,000 files as with 400,000.

## A thousand nodes

Each column is one run of `bench/many_nodes.py` at commit 4a1ac888 on a quiet machine: 1,000 processes all coordinate, on 1M rows in 2,000 segments. No query failed. [The journal](homes.md#a-thousand-nodes-again) has the arguments.

| | Few hold segments | All do, on disks of 3.1 MB | Of 1.2 MB | Target |
|---|---|---|---|---|
| Queries a second | 20 | 10 | 10 | |
| CPU ms a query, beyond idling | 16.5 | 671 | 619 | With few, three times the 9.7 of four nodes (on a busy machine) |
| p99, and while a tenth are killed, ms | 129 and 248 | 1,107 and 908 | 987 and 960 | 400: **missed** if all hold segments |
| A commit is served everywhere after | 3.6 s | 4.3 s | 4.0 s | 5 s |
| Times that its bytes leave the store | 2.2 | 2.9 | 4.5 | 3: **missed** on the smallest disks |

A later change took the last figure from 4.5 to 2.4 on 90 nodes, with `--nodes 90 --rows 180000 --cache-scale 2.5`. A thousand were not run again.

**At 800 queries a second, the targets are missed.** These are [single runs](events-at-the-peak.md#many-nodes) of commit 7467272a, in which all nodes share 32 cores. A run on 1,000 nodes gave no report in time.

| Queries that fail | 250 nodes | 500 nodes |
|---|---|---|
| At a sudden start, on nodes that have just become ready | 92% | 92% |
| With ingest | None, and the p99 is 287 ms | 52% |
| With ingest, while a tenth are killed | 17% | 64% |

New bytes left the store 10 to 38 times, where the target is three.

## Nodes that fail, join and leave

```sh
bench/event_targets.py BINARY --data /dev/shm/data --event killed paused slowed overloaded replaced doubled
```

Six nodes of one core serve 8M rows, while 20,000 arrive each second. Their peak is 625 queries a second, and they get 60% of that. Commit 59360b70 ran three times on a quiet machine, whose host disturbed the third run.
No checked answer was wrong. [The journal](events-at-the-peak.md) compares each run with commit bb048b95.

No query should fail, the p99 should be under 400 ms after 3 s, and a query's CPU time should rise by at most a fifth.

| Event | Queries that fail | p99, ms | Rise in CPU time | Targets |
|---|---|---|---|---|
| A zone is paused | None | 238, 190 and 379 | 4 to 9% | Met |
| A zone is killed | None, none and 9% | 314 and 392 in the first two | 6 to 16% | **Missed** once |
| One node is three times slower | None | 221, 292 and 425 | 6 to 17% | **Missed** once |
| A zone returns empty | None, none and 6% | 636 and 422 in the first two | 36 to 43% | **Missed** |
| Each node is replaced, on the same cores | None, none and 2% | 429 and 596 in the first two | 42 to 54% | **Missed** |
| The nodes are doubled on the same cores | None | 619, 725 and 903 | 55 to 65% | **Missed** |

At twice the peak, 83, 87 and 74% of the peak's rate is answered within 400 ms, which **misses** the target of 90%. The p99 of a refusal is 1 s, and refusals end within a second after the overload.
A halving with enough cores, a restart of all nodes and a store that throttles have not been timed on this code.

## Outages and rollouts

Each line is one run of `bench/outages.py` with three nodes and two indexers, on a busy machine. All but the last have 500,000 rows of 64 dimensions, 2,000 new rows a second and 24 queries a second.

| Event | Result | Arguments |
|---|---|---|
| The catalog is down for five minutes | No query with `max_staleness_ms` or an `exact` snapshot fails, but the latter take up to 4.4 s at first. Others are refused from 55 s at the latest until 1 s after its return | `--event catalog` |
| The indexers are down for five minutes | No such query fails. Others are refused from 56 s until 8 s after their return | `--event indexers` |
| This release replaces 0.4.0 | No query fails | `OLD --sandbox NEW --event release` |
| The cluster key changes | No query fails | `--event key` |
| The indexers return to a backlog of 9M rows | Refusals end after 19 s. None fails after that, but the next four seconds have a p99 of up to 4.9 s. With twice the backlog on two overloaded cores, the target is **missed** | `--event indexers --clients default --rows 1000000 --dimensions 16 --file-rows 200000 --ingest 100000 --down 90 --rate 8 --cache-scale 90 --indexer-threads 2` |

## Features

The first five rows are of three runs each, in turn with commit bfd5146d, and without link-time optimisation. The first two had a quiet machine, and the next three shared it with one another.
The others ran on a busy one. Each link leads to the full command.

| Feature | Measured | Target |
|---|---|---|
| Mining 50,000 hits at a separation of 0.05 from 10M rows on 8 cores, [`bench/mine.py`](mining.md#a-turn-for-every-poll) | 6.3 to 6.8 s, and 6.5 to 9.3 s beside the mix at 800 queries a second | 10 s |
| The mix's p99 meanwhile | 145 to 159 ms, against 133 to 136 ms alone | 250 ms |
| Both at a separation of 0.02 | 2.9 to 3.8 s, and 3.7 to 8.5 s. The p99 was 155, 313 and 328 ms | 250 ms: **missed** in two runs |
| A rate over 200 groups of 2M shuffled reviews, [`bench/features.py`](aggregates.md#rows-by-their-codes) | 1.4 to 1.6 times the CPU time of the facets | 2 |
| A repeated subquery of 100,000 scattered keys on 10M rows, with a vector of 16 dimensions, [likewise](subqueries.md#short-vectors) | 1.0 times that of an equally scattered filter on a column, but 3.5 to 3.7 times that of a label of whole episodes | 2: **missed** against the label |
| That subquery in a count, and with 256 dimensions, [likewise](subqueries.md#figures) | 1.0 and 1.3 times the label's | 2 |
| Groups on 10M rows of 16 dimensions, [likewise](aggregates.md#the-second-version) | 1.0 times that of facets for a rate, 1.3 over 4,100 groups, and 1.5 for a mean | 2 |
| The same on 1M interleaved rows, in [the first three queries](feature-speed.md#release-050) | 1.2, 2.4 and 2.3 times | 2: **missed** by the last two |
| Exact facets of the 10,000 rows within a distance there, at 768 dimensions | 1.3 CPU s, and 4.4 with other examples | |
| Adding a label column to 4M rows, [`bench/alters.py`](supplements.md#measured) | 0.8 MB read and 1.0 CPU s, where release 0.4.0 takes 3,988 MB and 24.7 s | |

## Not measured again for that release

| What | Last result |
|---|---|
| [Greedy clients, and twice the peak load](figures-of-0.3.0.md#overload) | Targets were met beside exports and facets, and **missed** otherwise |
| [Freshness beside eight writers on a slow catalog](figures-of-0.3.0.md#beside-other-writers) | The target of 20 s was met on REST, and **missed** on SQL catalogs |
| [Each feature through each interface](feature-speed.md), on small tables and over 2M rows | They were timed before release 0.4.0 |
| [A thousand machines](stampede.md) | The target for the p99 was **missed** before release 0.1.0 |
