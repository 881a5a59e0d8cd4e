# Ten billion rows again

## The question

[The first attempt](ten-billion.md) spent its budget on collapsing stores, and answered no vector query with a directory. These questions are still open, and one machine holds a 250th of the table:

1. Does the first indexing of 10 billion rows of 64 dimensions, in 25 million files, finish with no help by hand, now that [indexers share a window](one-window-a-store.md) for each store?
2. Is the directory of cells built at that size, and does each kind of query keep a recall of 0.95?
3. What does a query cost there? That gives the exponent on which the arithmetic for 30 billion rows rests.
4. Do the nodes bear 800 queries and 200,000 new rows a second, and then the loss of a zone?

[A billion rows](billion-at-the-users-rates.md) missed their targets twice, so the fourth answer is probably no. The first three do not depend on it.

The disks set the smallest cluster. The table and its index take 4 TB, which is 180 store machines of one core. Two copies of the index take 102 query machines, and each needs the 20 GB of memory that come with 5 cores.
With three indexers of 8 cores, three writers of 4 and a driver of 8, that is 734 cores. The plan is 50 minutes, or about 610 core-hours. The nodes' disks hold 2.3 times the index, where the manual asks for three.

## Predictions

They were written before the run.

| What | Predicted | Target |
|---|---|---|
| Writing, the first indexing and the directory | 8, 8 and 8 minutes, with no help | No help |
| CPU ms a query, without and with ingest | 170 and 200 | |
| 800 queries a second with ingest | Under 1% fail, with a p99 of 1.5 s | None fails, and 400 ms |
| The same without a zone | A fifth fail | |
| The lowest recall of a kind | 0.96 | 0.95 |
| Commit to searchable, p99 | 20 s | 10 s |

## The run

**It was given up during the first indexing, after 29 minutes and 349 core-hours. No question was answered but the first, and that with no.** Indexers ran a plain release build of 73471f8e.

| Minute | What happened |
|---|---|
| 0 to 4 | The 289 machines started |
| 4 to 9 | **Uploads collapsed on one store.** Each of 216 writers kept 32 uploads going in any order, so all came to wait for the slowest store. It had 14,400 connections and took 1.3 MB a second, while the others were idle |
| 9 to 20 | The run began again by hand, with five uploads a writer and without the seven slowest stores. The 25 million files took 628 s, at a steady 25 MB a second for each store |
| 21 to 28 | The first indexing read 14 to 24 MB a second from each store, and then 5 to 10. It built 1.1 billion rows, while 837 builds failed. The planner changed several times, when its store's host took 53 to 73% of that machine |
| 28 | The rest would have taken about 45 minutes, and the budget had 54 for everything. The machines were given back |

| Phase | Limit | Took | Where the time went |
|---|---|---|---|
| Writing 2.76 TB | About 380 s of all cores | 628 s. The writers took shares, and ended within a minute | Waiting for whichever store was slowest |
| The first indexing | The same | A ninth in 340 s | The indexers' machines were 68 to 97% idle in five samples |

Every task needs every store, so all run at the pace of the slowest. The hosts took 11% of the stores' time on average. But in its worst minute the median store lost 35%, and eight lost 60 to 70%.
Such a store of one core gave under 5 MB a second, and most of its time went to the network's tunnel.

### What it showed

- **A window steers by the least of eight delays, so it cannot see one slow store among many.** That suits S3, whose keys are not tied to one machine, and not this stand-in. The sandbox's writers and scanners now finish their files in order, which leaves few of their requests at any one store.
- **When every build of an indexer waits for that store, the indexer takes it for an outage.** All its builds then fail, and their work is lost. That is the rest of [H73](bugs/H73-indexers-do-not-back-off.md), and it is not fixed.
- The rehearsal on one machine had two equal stores, and so could show neither. The first attempt had recorded the first cause, and the window was wrongly believed to have removed it.

Another attempt with such small files needs a store whose pace is not that of its worst machine: a real S3, or two copies of each key.

## Four billion rows instead

What is left of the budget cannot pay for ten billion rows. But no table over 1.5 billion rows has been searched by vectors, and from there on the tree is grown by many tasks.
So the second to fourth questions go to 4 billion rows of 64 dimensions, in files of 50,000 rows. Those take the stores a 125th of the requests, and 72 stores have fewer bad hosts than 180.
The index needs 54 query machines of 4 cores, by the manual's rule for disks. That is 340 cores for about 36 minutes, or 200 core-hours. It is also the first test of [H454's fix](bugs/H454-a-lost-zone-at-a-billion-rows.md).

| What | Predicted before the run |
|---|---|
| Writing, the first indexing and the directory | 5, 6 and 6 minutes, with no help |
| CPU ms a query with ingest | 110 |
| 800 queries a second with ingest | Under 1% fail, with a p99 of 1 s |
| The same without a zone | Under a tenth fail |
| The lowest recall of a kind | 0.96 |

### What it gave

It ran a plain release build of 4657fe70 for 44 minutes, which took about 250 core-hours. Five of 80 stores were left out beforehand, since their hosts took 7 to 16% of a busy core. Every figure is one run.
**The index and its directory were built with no help, and the answers were right. But a query costs so much that the nodes bear under a tenth of the user's rate.**

| Phase | Limit | Half, 90% and the last, s | Programs | Kernel | Disk | Host | Idle | Why the last was last |
|---|---|---|---|---|---|---|---|---|
| Writing 1.1 TB | 125 s | 188, 195, 208 | 51% | 12% | 0% | 10% | 27% | It had the last share |
| The first indexing | 130 s | 234, 235, 235 | 35% | 19% | 0% | 8% | 37% | It was no slower |
| The directory, while nodes copy | Not counted | 352, 378, 419 | 20% | 20% | 0% | 12% | 48% | Eight rounds of the tree took 16 to 54 s each, one after another |
| The rest of the copies | Not counted | 16, 66, 75 | 3% | 9% | 0% | 7% | 82% | Not found |
| The full scan | Not counted | 180, 233, 264 | 48% | 14% | 0% | 9% | 29% | It had the last share |

The shares are of the query machines' cores. The limits are the busy time of those cores. With large files a store gave 65 to 77 MB a second, which is three times what it gave with small ones. The index took 391 GB, in 1,000 segments and nine stripes.

| Load | Failed | Median, ms | CPU ms | Predicted |
|---|---|---|---|---|
| `typical-values` alone, 50 a second for 4 s | None | p99 522 | 366, and 202 by their explanations | |
| `typical-like` alone, likewise | None | p99 776 | 448, and 242 | |
| The mix, 200 a second for 10 s, just after the copies | 23% | | 729 for each one sent | |
| The mix, 800 a second for 20 s | 59% | | | Under 1% |
| The mix, 60 a second with ingest, for 100 s | 6.5% | 375 | 1,819 an answer | 110 |
| Then without a zone, for 40 s | 38% | 3,612 | 1,929 | Under a tenth |

The ingest had 180 appends, 29 relabellings, five compactions and two expiries. Commits were searchable after 4.7 s at the median and 15 s at the p99.

A full scan checked 439 answers of the last two lines, and none was wrong. The mean recall was 0.985. `broad-filter` had 0.954 in 24 answers, and `vector-new` had 0.917 in only six.
So those two were sent again, with a deadline of 25 s, and checked by a second scan. They had **0.968 in 94 answers and 0.976 in 41.** Half of those queries had no answer even then, so these figures leave out the ones that take the closer look.
A first try at that load was lost. The nodes had been killed, and so began with empty caches.

**The prediction of the cost was wrong sixteen times over,** for two reasons.

| | A billion rows of 256 dimensions, the mix | Four billion of 64, typical queries |
|---|---|---|
| Entries | 469,000 | 487,000 to 707,000 |
| Marks | 1.4M | 1.5M |
| Cells | 3,700 | 32,000 to 36,000 |
| Calls | 46 | 130 to 144 |

- **A typical query scans nine times the cells.** It was assumed that shorter vectors make a query cheaper. But 200,000 scenes lie close together in 64 dimensions, and a centroid then says less about a cell's rows. That is a guess, since no table of the same size has longer vectors.
- **About a twelfth of the mix goes through the whole table** ([H456](bugs/H456-short-vectors-on-billions-of-rows.md)). Those queries take most of the CPU time, and are most of the failures before the zone's loss.

So a table of 64 dimensions is no stand-in for the user's of 768, and this run gives no exponent for that. It also was no fair test of H454's fix, since the nodes were full of heavy queries before the loss. The survivors still wrote 80 MB a second each to their disks.
