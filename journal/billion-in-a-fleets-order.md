# A billion rows in a fleet's order

## The question

Do a billion rows of 256 dimensions, which arrive as 6,667 interleaved streams, bear 800 queries and 200,000 new rows a second for ten minutes, with relabelling, compaction and expiry? Do they when a zone is killed and returns empty?
[The three earlier runs](billion-at-the-users-rates.md) had the easier order, and failed. One machine holds a twenty-fifth of the table, so it cannot show whether [H454](bugs/H454-a-lost-zone-at-a-billion-rows.md) and [H621](bugs/H621-bursts-on-a-billion-rows.md) are gone at this size.

The run was to wait until a lost zone passes on one machine. No query fails there now, in three runs of three. But the p99 was 534, 315 and 572 ms on a busy machine, where the target is 400, so that condition is met only in part.

The manual asks for disks of five times the index, which will have about 290 GB at the end. Machines have 23 GB for a cache, so that takes 63 query machines, and the limit of 192 cores gives each three.
With 88 store machines of one core, three indexers of 8, three writers of 4 and a driver of 8, that is about 320 cores. The plan is 50 minutes, or 270 core-hours. The script was rehearsed on one machine, and on [110 machines](recall-at-768-dimensions.md).

    bench/run.py fleet_run build load check --indexer-memory 6GiB --cache-disk 23GB

## Predictions

They were written before the run.

| What | The last run, episode after episode | Predicted | Target |
|---|---|---|---|
| CPU ms a query, with ingest | 71 | 80 | 30 |
| Failed in ten minutes | 1.7% | 0.1% | None |
| Their p99 | None | 900 ms | 400 |
| Failed without a zone | 59% | 3% | None |
| The lowest recall of a kind | 0.963 | 0.965 | 0.95 |
| Commit to searchable, p99 | 45 s | 20 s | 10 |

## The run

**The answer is no, but the collapse is gone.** A plain release build of ea020cb7 ran for 37 minutes, which took 196 core-hours, and the script needed no help. Every figure is one run, and all 88 store machines were used.
The indexers' 6 GiB halved the first segments, so the table began with 487 where earlier runs had 250. The hosts took 6% of the query machines' time, against 14% in the last run, and there were 189 cores against 128. So no change was timed by itself.

| Load | Failed | Median, 90% and p99, ms | CPU ms an answer | The last run |
|---|---|---|---|---|
| Ten minutes with ingest | 125 of 479,319, or 0.03% | 198, 436 and 1,818 | 81 | 1.7%, a median of 345, and 71 ms |
| Its best and its worst minute | None and 102 | p99 589 and 2,435 | | |
| Without a zone, for 60 s | 19% | 2,158 at the median | 84 | 59% and 125 ms |
| As it refilled, for 180 s | 7.0% | 564 at the median | 106 | 28% and 100 ms |

Eighteen of the 125 were due in the last second, and met the kill. The load had 880 appends, 138 relabellings, 25 compactions and 15 expiries. Commits were searchable after 9.8 s at the median, and 18.5 s at the p99.

A full scan checked 1,179 answers of the last six minutes, 74 to 107 of each kind, and none had a wrong row or score. **But `anti-correlated` had a recall of 0.941.** Then 730 more of that kind, on the idle table of 1.18 billion rows, had 0.958. That is [W793](bugs/W793-recall-under-a-far-filter-falls-with-the-size.md). Prompts had 0.985, and the other kinds 0.989 or more.

## Where the time goes

The shares are of the 63 query machines' cores, until 90% had finished. The limit of a phase is its busy time.

| Phase | Limit | Half, 90% and the last, s | Programs | Kernel | Disk | Host | Idle | Why the last was last |
|---|---|---|---|---|---|---|---|---|
| Writing | 82 s | 137, 143, 152 | 42% | 15% | 0% | 5% | 38% | Its host took 22% |
| The first indexing | 80 s | 134, 154, 154 | 22% | 30% | 0% | 6% | 41% | It was no slower |
| The directory, while nodes copy | 74 s | 106, 145, 172 | 19% | 32% | 0% | 7% | 42% | Not found |
| Ten minutes of queries | 7.2 CPU ms each | | 30% | 24% | 1% | 6% | 40% | |
| An empty zone refills | Not counted | 187, 196, 197 | 33% | 30% | 1% | 7% | 30% | It was no slower |
| The full scan | 41 s | 130, 150, 150 | 9% | 18% | 0% | 4% | 69% | It was no slower |

These are the means of 64 explained queries after the load, beside a mix that cost 94 CPU ms at 600 a second for 4 s.

| Stage | Calls | Work | Took, ms | CPU ms | Limit |
|---|---|---|---|---|---|
| `cells` | 4.8 | 982,000 entries | 11 | 22.7 | 2.4 |
| `scan` | 43.0 | 6,100 cells | 19 | 30.9 | 2.6 |
| `marks` | 6.0 | 1.2M marks | 9 | 12.8 | 1.5 |
| `rows` | 4.7 | 10 reads | 102 | 5.4 | 0.4 |
| Other stages, sockets, HTTP and the runtime | 4.6 | | | 22.2 | 0.3 |

A round of the scan now calls 23 nodes, where a zone has 21. In a profile of 15 machines, lakepin's own code had 47% of the busy time, and the tunnel with the kernel's workers about 30%. No function had 5%.

## What stands in the way

| What | The measurement | The next step |
|---|---|---|
| Bursts make the p99 ([H621](bugs/H621-bursts-on-a-billion-rows.md)) | Five bursts of 5 to 10 s had 34 of the 39 seconds whose median passed 500 ms. In two, one node read about 45 MB a second of index from the store, and its searches waited 295 and 90 ms for a core while the median node's waited 1. In the one that failed 102 queries, the four busiest nodes each wrote over 100 MB a second. Two showed no such node | Pace the first copies of a merged segment by the node's wait for cores, and pass that node over meanwhile |
| Without a zone, some nodes are full ([H454](bugs/H454-a-lost-zone-at-a-billion-rows.md)) | The survivors used 51 to 60 of 126 cores, but the median machine had only 0.7 of 3 idle. Searches waited 140 to 175 ms for a core on three nodes, and 23 ms on the median one. A query's cost and the reads of the store hardly rose | The kernel, the tunnel and the hosts take two fifths of a busy machine, which the manual's rule for cores leaves out. Then find why the load is uneven |
| The refill loads its senders ([H371](bugs/H371-empty-nodes-slow-queries.md)) | In its first minute the nodes read 1.1 to 1.5 GB a second of Parquet. The worst 20 s, in which a third failed, had 1.9 to 2.8 GB a second of copies between nodes, and waits of 180 to 615 ms on some survivors | A sender's pace must follow its own wait for cores |
| A query costs eleven times its limit | A fleet's order has twice the entries and 1.6 times the cells that the second run had | [Its entry](what-is-left-at-a-billion.md) says what was tried |

The first row's guess was wrong: [the bursts](copies-in-spare-time.md) began when a merged segment was served with one holder. Disks were not the cause of the bursts: the median cache held 15 to 17 of its 23 GB.
