# What is left of a vector query's cost at a billion rows

The aim was 30 CPU ms a query, where [the last run](billion-at-the-users-rates.md) took 59 to 71, with every answer the same. **It is missed by far.**
In one process, lists and scans from the disk take about 5% less. A node whose page cache has most blocks reads a quarter as much from its disk. None of this was timed by itself at a billion rows.

## How it was measured

The four cores were of a virtual AMD EPYC with AVX-512, whose other cores were busy. Equal runs differed by a tenth and more, so trust the counts and the shares of profiles.

| Name | Command | What it lacks |
|---|---|---|
| The corpus | `corpus reference:streams --rows 44000000 --segment-rows 1000000 --nodes 12 --stripes 6 --shards 8 --ranker directory --queries 40`. A time is the best of six passes | The size |
| The directory | `directory_cost --rows 168000000 --segment-rows 4000000 --stripes 1 --times 6 --levels 1 --shards 8 --queries 40`, the best of five passes | Marks and scans |
| The nodes | Twelve nodes on 5M rows in 100 segments, with smaller stripes and shards than usual. Their caches' files were dropped from the page cache | The size. So they show the fixed costs |
| Real machines | [The run at 768 dimensions](recall-at-768-dimensions.md), without the 14 machines on which its full scan ran meanwhile | 256 dimensions, and a fleet's order |

The corpus now makes the reference table's rows one by one, so a fleet's order no longer needs all of them in memory. A cell has 80 rows there, and the mix has a recall of 0.998.

## Where the time goes

These are shares of the real machines' busy time.

| What | Share |
|---|---|
| The network's tunnel and the host's own channel | 24% |
| The kernel, in the node's workers: sockets, wake-ups and new pages | 16% |
| Reading groups and entries, and sifting those | 12% |
| Scans, with their filters and words | 12% |
| Probes | 7% |
| Allocating and copying | 6% |
| The disk's readers | 4% |
| Turning the query onto the principal axes | 2% |

No other part has 2%. A typical list at a billion rows is as flat. Its 4.4 ms here are 0.5 for the sets, 0.8 for the groups, 1.0 for picking entries, 1.7 for their two layers and 0.5 for the odds.

## What each change gains

| Change | Gain by itself |
|---|---|
| A disk's wave leaves out the blocks that the page cache has. After one miss, a scan had put all its other blocks into the wave, and most waves pass the page cache by | With a quarter of the files dropped, the nodes read 0.5 MB a query from the disk in place of 1.9, in one pair of runs. A wave on a cold disk asks the page cache four more times |
| A scan keeps the rows that wait for their second layer, and so scans no signs twice | With `--from-disk`, the mix scores 39,700 rows in place of 51,400. Its scans took 2.23 and 2.26 ms, against 2.31 and 2.39 |
| The sets of a level's shards are one entry of the memory cache. The inward marks are tested against the intersection that the list has made | Finding sets that are in memory fell from 3.6% of the nodes' profile for typical queries to 1.5%. A filter of very many tests now holds all of a level's sets at once |
| Codes are asked into the processor's second cache, and 128 ahead in place of 256 | In the directory, a typical list went from 4.42 ms to 4.28, a new frame's from 5.48 to 5.18, and a prompt's from 24.5 to 22.6 |
| A cell's centroid is asked for again before its scan. The odds skip empty bins | Within the noise |

With all but the fourth, the corpus's mix took 5.16 and 4.84 ms against 4.99 and 5.02, and from the disk 5.51 and 5.62 against 5.77 and 6.09.
**The nodes showed no gain beyond their noise:** `cells`, `marks` and `scan` took 7.0, 6.8 and 8.5 CPU ms together, against 6.9, 7.4 and 7.0.

The mix kept its digest. So did every kind of the corpus's first 72 cases, with 60,000 rows, seed 8201, two queries a kind, two rankers and `--from-disk`. The other cases were not compared.

## What did not pay, or was not built

| Idea | Result |
|---|---|
| Asking for codes 64 or 512 ahead, or past the caches | The same, or up to a tenth worse. With no prefetch, the entries take twice as long |
| Kernels that know the lengths of 768 dimensions. Prefetching the next principal axis | Within the noise, in the directory at 768 dimensions |
| A longer first scan, or a looser bar, to save a round | With 15 holders, the mix makes 28.8 calls. A tenth of the head's loss saves 1.3 of them for 40% more cells, and a lead of 1.5 saves 0.6 for 85% more blocks |
| Filing the marks for a whole stripe | Not built. By arithmetic, keys of 20 bits in place of 16 let a deep probe read a third fewer marks. But a list then has 15 marks and not 240, and [short lists](joined-marks-and-reads.md#joining) cost twice as much a mark |
| Keeping rows' second layers in memory | Not built. An entry takes 300 bytes, a call saves its wave only if it finds all, and the rows that one common word and filter match are already millions |
| Giving rows beyond the bar no address until they are needed | Not built. Each holder locates its own best eleven, and few are used. In a fleet's order the row maps take about 3 bytes a row, so a node that lacks the memory for them pays a second wave a call. But nearly every holder would still have a row to locate |

## What stands in the way

- **The loops wait for the memory.** Here a probe takes about 3.5 ns for a mark of 32 bytes, and a prompt's list 4 ns for an entry of 40. Both are 9 or 10 GB a second, on one core of a busy machine. The limit of 7.1 ms assumes 37.
  On the real machines a probe is nearly as fast. No exact bound rules out a mark or an entry by a part of its signs, so only reading fewer would help, and that is a question of recall.
- **A query makes about 50 calls,** and the first two rows of the profile have two fifths of the machines' time. Three quarters of the calls are scans, which go to every node of a side. Fewer and larger nodes should save most of them, which was not tried.
- At 768 dimensions, second layers take three fifths of a prompt's list. They are what [its recall](bugs/W791-recall-of-prompts-falls-with-the-size.md) rests on.
