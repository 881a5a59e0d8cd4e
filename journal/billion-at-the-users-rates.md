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

**The answer is still no.** It took 45 minutes and 188 core-hours, and the script needed no help. Nodes and indexers ran a plain release build of 697dfd8d with 7b9c6313 and 9ff5ebe5. Every figure is one run, on other hosts than the first run's, so the fixes were not timed apart.
Over the ten minutes the hosts took 13% of the query machines' time, and 55, 48, 47 and 30% of four.

**The load was easier than planned.** The writer that relabels, compacts and expires died at its first expiry, whose commit always met a new append. So the ten minutes had six relabellings, one compaction and no expiry, and nobody saw that until the end.
The sandbox's expiry no longer requires `main` to stand still, and the report counts the commits. Neither has run at this size.

| Load | Failed | Median and p99, ms | CPU ms an answer | Predicted |
|---|---|---|---|---|
| 400 a second, for 15 s | None | 178 and 1,075 | 86 | |
| 600, for 15 s | 0.1% | 187 and 838 | 71 | |
| 600, for 4 s, a minute later | None | p99 384 | 71 | |
| 800, for 30 s | 0.1% | 227 and 1,067 | 69 | 55 ms |
| 800 with ingest, for ten minutes | 4.0% | 398 and none | 81 | Under 1%, and 70 ms |
| Its best and its worst minute | 0.04% and 13% | 269 and 982, and 782 and none | | |
| Then without a zone, for 60 s | 76% | | 203 | A third |
| Then as it refilled, for 180 s | 38% | 1,927 and none | 121 | |
| Later, 500 with ingest, relabelling and compaction, for 50 s | 0.06% | 275 and 1,079 | 103 | |
| Then without the zone that had those four machines, for 50 s | 55% | | 174 | |

A full scan checked 1,931 answers of the long load, at least 123 of each kind. None was wrong. The lowest recall was 0.980, for `anti-correlated`, and the mean 0.992. Commits were searchable after 10.3 s at the median and 20.4 s at the p99.
No rate above 800 was tried. With a fifth of the cores idle there, the peak is probably under 900.

## Where the time goes

These are the second run's phases, from `bench/fleet_report.py`. The shares are of the 32 query machines' cores, from `/proc/stat`, until 90% had finished. *Kernel* includes sending, and the network's tunnel is among the programs.

| Phase | Limit | Half, 90% and the last, s | Programs | Kernel | Disk | Host | Idle | Why the last was last |
|---|---|---|---|---|---|---|---|---|
| Writing 1.04 TB | 120 s | 201, 211, 217 | 41% | 14% | 0% | 5% | 40% | It had the last share |
| The first indexing | 120 s | 222, 246, 246 | 22% | 21% | 0% | 9% | 48% | It was no slower. 247 tasks on 38 machines end unevenly |
| The directory, while nodes copy | Not counted | 129, 161, 189 | 18% | 31% | 0% | 14% | 37% | Its host took 25% |
| The rest of the copies, after that | 70 s for all of them | 1, 17, 31 | 7% | 11% | 0% | 9% | 73% | Its host took 51% |
| Ten minutes of queries | See below | | 39% | 26% | 1% | 13% | 21% | |
| An empty zone refills, under load | 85 s | 142, 177, 180 | 37% | 33% | 1% | 11% | 18% | Not found. Its host took 8% |
| The full scan | Not counted | 350, 481, 527 | 59% | 11% | 0% | 5% | 25% | It took two shares late |

The limits are bytes over the network, at [the 230 MB a second](real-machines.md#the-set-up) of one connection: 1.04 TB through 38 machines, 505 GB into 32, and 19 GB into one. Writing and indexing each also need about 100 s of all 164 cores.
So both are at about twice their limit, and their tails are short. Their idle time is probably the wait for the stores, which were themselves half idle. That was not measured apart.

A query's limits are 7.1 CPU ms, by `bench/limits.py` on the driver, and one read of the store, which takes up to 120 ms. In the ten minutes the typical query took 398 ms, and the slowest 1% failed. These are the means of 64 explained queries on the idle cluster, with the coordinator's share:

| Stage | Calls | Work | Took, ms | CPU ms | Limit |
|---|---|---|---|---|---|
| `cells` | 4.3 | 469,000 entries | 12 | 17.2 | 1.6 |
| `scan` | 31.5 | 3,700 cells | 28 | 19.9 | 2.8 |
| `marks` | 5.3 | 1.4M marks | 12 | 18.3 | 2.2 |
| `rows` | 4.4 | 3.6 reads | 79 | 3.4 | 0.5 |
| Other stages, sockets, HTTP and the runtime | | | | 12.0 | |
| All | 46.3 | | 133 | 70.8 | 7.1 |

In a profile of one stripe's owner at 800 a second, the busy time went to lists and probes (30%), scans (22%), the disk's readers (7%) and the tunnel (over 10%). The nodes made about 8,000 reads of their disks a second each, or 330 for each query.

**So the machines are busy, and each needs less to do.** Of the 4% that failed, nearly all were refused after waiting in line.

| What stands in the way | The measurement | The next step |
|---|---|---|
| [Growth moves a tenth of the index at once](bugs/H453-growth-moves-a-tenth-of-the-index.md) | Two such moves had two thirds of the ten minutes' failures | An assignment that is stored |
| [A lost zone collapses the service](bugs/H454-a-lost-zone-at-a-billion-rows.md) | The survivors answer 130 to 270 queries a second, and read 1 to 2.7 GB a second from the store | Pace spare copies by the waits for a core, and not by the process's own CPU time |
| Lists and probes | 35 CPU ms, nine times their limit | [Their entry](lists-and-probes-at-a-billion.md) says what failed |
| A scan calls most nodes | 31.5 calls in 1.4 rounds, where a side has 16 nodes | Give each node's parts only a few second owners, so that passing it over adds few calls |
| Hosts that withhold half of a node's time | At 800 a second, one such node's own queries had a p99 of 3.3 s, and over 1% of another's failed. Most nodes had 700 to 850 ms | Let such a node hand its queries to a peer |

## The third run

It asks the same question on the same kind of cluster, after [H453's](bugs/H453-growth-moves-a-tenth-of-the-index.md) and [H454's](bugs/H454-a-lost-zone-at-a-billion-rows.md) fixes and two cuts of a query's cost. The build is that of `scripts/build-profiled`.
These predictions were written before it.

| What | Predicted |
|---|---|
| CPU ms a query, without and with ingest | 50 and 58 |
| 800 a second with ingest | Under 0.2% fail, with a p99 of 700 ms |
| The same without a zone | A tenth fail, since the survivors are then full |

**The answer is no again, though by less.** It took 46 minutes and about 220 core-hours, and the script needed no help. The build was of 685f9a8c, and so lacks [W580's](bugs/W580-faint-glimpses-of-the-querys-scene.md) fix.
Every figure is one run, on other hosts than before, so the changes were not timed apart here. [Slots](slots.md), [the joined marks](joined-marks-and-reads.md) and [the profiled build](call-cost.md) have their own gains in their entries.
The hosts took 14% of the query machines' time. For the first eight minutes of the build, [another table's check](ten-billion-again.md#what-it-gave) ran on other machines of the same network.

| Load | Failed | Median and p99, ms | CPU ms an answer | The second run |
|---|---|---|---|---|
| 400 a second, for 10 s | None | p99 540 | 81 | None, 1,075 and 86 |
| 800, for 15 s | None | p99 655 | 59 | 0.1%, 1,067 and 69 |
| 800 with ingest, for ten minutes | 1.7% | 345 and none | 71 | 4.0% and 81 |
| Its first 160 s | None | 202 to 285, and 622 to 1,214 | 65 | |
| Then without a zone, for 60 s | 59% | | 125 | 76% and 203 |
| Then as it refilled, for 150 s | 28% | 1,559 and none | 100 | 38% and 121 |
| Later on 48 nodes, 800 with ingest, for 150 s | 0.3% | 278 and 2,671 | 91 | |
| Then without a zone, for 70 s | 43% | 3,282 and none | 120 | |

This time the load was whole. It had 850 appends, 114 relabellings, 22 compactions and 14 expiries. Commits were searchable after 9.9 s at the median, and 45 s at the p99, which includes the zone's loss.
A full scan checked 498 answers of the last six minutes, and none was wrong. The lowest recall was 0.963, for `prompt`, and the mean 0.986. That is 27 to 46 answers of a kind, where 60 were wanted, since the others' snapshots had expired.
The 48 nodes are what the manual's rule asks for at 75 CPU ms. Sixteen had just joined and were still copying 0.3 to 0.9 GB a second, and their answers were not checked. No profile was taken, and no higher rate was tried.

| Phase | Limit | Half, 90% and the last, s | Programs | Kernel | Disk | Host | Idle | Why the last was last |
|---|---|---|---|---|---|---|---|---|
| Writing | 120 s | 288, 302, 310 | 29% | 12% | 0% | 9% | 50% | Its host took 22% |
| The first indexing | 120 s | 285, 324, 325 | 16% | 18% | 0% | 10% | 55% | It was no slower |
| The directory | Not counted | 239, 272, 299 | 11% | 21% | 0% | 13% | 54% | An indexer had the last task |
| Ten minutes of queries | 7.1 CPU ms each | | 35% | 24% | 1% | 14% | 25% | |
| An empty zone refills | 85 s | 180, 213, 306 | 32% | 29% | 1% | 12% | 26% | Not found. The scan and the new nodes overlapped its end |
| The full scan | Not counted | 413, 474, 555 | 18% | 15% | 0% | 9% | 57% | Its host took 26% |

**What changed.** Growth moved no old segment: the nodes never lacked over 22 GB, where they had suddenly lacked 46. A query costs a seventh less.

**What did not.**

- The failures come in bursts of 10 to 20 s, in which the mean wait for a core rises from about 5 ms to 30 or 40. They grow more frequent as the run goes on, and a query's cost rises from 65 to 77 ms. Their cause was not traced.
- **More cores do not save a lost zone.** With half as many again, 43% still failed, while the survivors' processes used under half of their cores. So [H454](bugs/H454-a-lost-zone-at-a-billion-rows.md) is a fault of the policy, and the prediction that blamed the cores was wrong.

## Thirty billion rows

This is arithmetic for 30 billion rows of 768 dimensions at 800 queries a second. **Nothing of it has been run.**

| | From | Result |
|---|---|---|
| The index | 98 bytes a row at 64 dimensions and about 230 at 256, so 550 at 768 | 16 TB |
| The nodes' disks | Three times that | 50 TB |
| Their memory | The manual's rules, which give about 380 bytes a row | 11 TB |
| CPU a query | 8.4 ms at 40M rows and 59 at a billion make an exponent of 0.6, though on unlike machines. That gives 0.5 s, times one to three for the dimensions | 0.5 to 1.5 s |
| Machines of 16 cores and 128 GB | 90 for the memory, and 75 to 225 for three times that CPU time | 90 to 225 |
| Their cost | An assumed $1.40 an hour | $92,000 to $230,000 a month |
| The store | 16 TB at $23, and seven reads a query | $6,200 a month |

The exponent is the weakest part. [Four billion rows of 64 dimensions](ten-billion-again.md#what-it-gave) cost 1.8 s a query, where it would have predicted under 0.2.
turbopuffer has published 1,000 queries a second on 100 billion vectors, with a p99 of 200 ms, no filter and a recall of 0.92. lakepin has shown nothing near that.
