# A billion rows at the user's rates

## The question

Do 32 nodes of 4 cores, in three zones, answer 800 queries a second on a billion rows of 256 dimensions, for ten minutes with 200,000 new rows a second, relabelling, compaction and expiry? Do they when a zone is killed and returns empty? If not, where does the time go?
One machine holds a twenty-fifth of that table. It cannot show what a query costs when it calls 17 machines whose caches lie mostly on disk, nor how long it waits for the slowest of them.

The smallest cluster that answers it has 252 cores: the 32 query machines, 80 store machines of one core for their disks, three indexers of 8 cores, three writers of 4, and a driver of 8.
`bench/fleet_run.py` takes every step unattended, and was rehearsed on one machine. The plan is 42 minutes, or about 175 core-hours.

The run was meant to wait until a query cost half of what it did. It costs three quarters. But the profile on one machine is flat, and this run is to show which costs matter at the full size.

## Predictions

They were written before the first run, for commit a1f476e9.

| What | [The last run](billion-with-marks.md) | Predicted | Target |
|---|---|---|---|
| Writing the table | 28 minutes | 5 | |
| The first indexing, and the directory | 238 and 230 s | 200 and 200 s | |
| CPU ms a query, without and with ingest | 88 and 124 | 60 and 70 | 30 |
| The peak rate without ingest | Under 800 | 1,000 | |
| p99 at 800 a second with ingest | Not reached | 400 to 600 ms, and none fails | 200 |
| The same without a zone | 37% failed at 400 a second | A tenth fail | None |
| The lowest recall of a kind | 0.965 | 0.96 | 0.95 |
| Commit to searchable, p99 | 11.2 s | 10 s | 10 |

## The first run

A plain release build of a1f476e9 ran for 50 minutes, which took 218 core-hours. Every figure is one run. The hosts took 7 to 13% of the query machines' time, and in one sample half of two machines'.
**It bore neither 800 queries a second nor 400 with ingest.** So the ten minutes were cut to 150 s at 400 a second, and the rest of the time went into tracing why.

| Load | Failed | Median and p99, ms | CPU ms an answer |
|---|---|---|---|
| 400 a second for 10 s, while nodes still packed columns | None | 331 and 2,259 | 134 |
| 800 a second for 35 s | 25% | 1,315 and none | 92 for each query sent |
| 400 a second with ingest, for 150 s | 6.7% | 648 and none | 154 |
| Then without a zone, for 40 s | 66% | None | 282 |
| Then as it refilled, for 110 s | 37% | 1,799 and none | 219 |

A full scan checked 531 answers of the last three, and none was wrong. The lowest recall of a kind was 0.960, for `anti-correlated`. Commits were searchable after 9.3 s at the median and 21 s at the p99.
That is worse than the run of aab598b0, where none failed at 400 a second. That run had no compaction and no expiry, and other hosts.

| What it showed | Size | Now |
|---|---|---|
| [One freak cell sent a query through the whole table](bugs/H452-one-freak-cell-costs-seconds.md) | 1.5% of the vector queries, at 2 to 12 CPU s. It was a fifth of the nodes' CPU time in one profile | Fixed |
| [Slow hosts bred third copies](bugs/H450-slow-hosts-breed-third-copies.md) | 1 GB a second, even at 20 queries a second | Mostly fixed |
| The home had 30 of the 32 nodes, and takes in one more for each 8 GB of index, or every three minutes | Widening it for the directory left 81 GB to be copied. Under ingest 94 and 74 GB were missing at two moments, whose cause was not shown | It grows in four steps for each doubling, so here it has all 32 |
| The manual's rule for memory left out 8 bytes a row | The signs needed 5 GB a node, and had 4 | Corrected |
| `episode_id <> N` gathered every label of every shard | 260 of `rare-like`'s 320 ms | Fixed |
| A scan called 24 to 29 nodes, where a side has 16 | Each unsteady node's parts scatter over the other side | Not changed |
| The script took a node that served nothing yet for one with a directory | It stopped 35 indexers, and 32 were started again by hand | Fixed |

A trial build without the first, and with a first fix of the second, still failed 1% of 400 queries a second under ingest and 56% without a zone. But its query crate was hardly optimised, so that says little.

### A placement that growth never moves

A bound on each node's load that follows only the parts before it moves nothing when parts are added. It was tried on the real placement, with 250 equal parts on 32 nodes in three zones.

| The bound | Copies moved for each new one | When the first part goes | Shares that a leaving node moves | The fullest disk |
|---|---|---|---|---|
| By the total, in steps, as it is | 1.53 | 8 | 4.9 | 1.07 |
| By the parts so far, and 3% more | 0 | 357 | 26.8 | 1.08 |
| And 20% more | 0 | 168 | 15.3 | 1.16 |
| And two parts more | 0 | 45 | 6.9 | 1.15 |
| None | 0 | 0 | 1.7 | 1.62 |

A tight bound at every step is chaotic: one changed part moves most of those after it. With 4,000 parts on 64 nodes, even the fourth line moves 826 copies when the first part goes. So **nothing was changed**. Having all three needs an assignment that is stored.

## The second run

It asks the same question of the fixes above, on the same kind of cluster, with 5 GB of cache in memory. These predictions were written before it.

| What | Predicted |
|---|---|
| CPU ms a query, without and with ingest | 55 and 70 |
| The peak rate without ingest | 950 |
| 800 a second with ingest | Under 1% fail, with a p99 of about a second |
| The same without a zone | A third fail |
