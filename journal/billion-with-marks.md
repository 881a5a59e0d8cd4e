# A billion rows with marks, ingest and a lost zone

## The question

Do 32 nodes of 4 cores answer 800 queries a second on a billion rows of 256 dimensions, for ten minutes in which 200,000 rows a second arrive, and then through the loss of a zone?
One machine cannot tell. The table takes 1 TB, the marks have never been built above 100M rows, and the p99 comes from rounds that wait for the slowest of 32 machines.

The smallest cluster that answers it has 228 cores: the 32 query machines, 72 store machines of one core for their disks, three machines of 8 cores that write and index, and a driver.
The plan is 45 minutes, or about 170 core-hours. Every step was rehearsed on one machine first.

## Predictions

These were made before the run, from the code and from a directory of a billion rows in one process.

| What | Predicted | Target |
|---|---|---|
| CPU a query | 55 to 60 ms, or 35 to 40 if the cells that are scanned can be halved | 25 |
| p99 | 300 to 500 ms, set by prompts and by hosts that take time from a node | 200 |
| Lowest recall of a kind | 0.96, for `prompt` and `anti-correlated` | 0.95 |
| Commit to searchable, p99 | 10 to 15 s | 10 |
| The directory | 10M entries and 123M marks in six stripes, 10.5 GB, built in 3.5 minutes | |

## The answer is no

The nodes and indexers ran a plain release build of aab598b0. Every figure is one run, on virtual machines whose network is slower than a real one. In one sample, hosts took over a tenth of the time of six query machines, and half of one's.

The first indexing took 238 s, and gave 241 segments and 216 GB. The directory was served 230 s later. The nodes had copied two replicas 150 s after their start.

| Load, in this order | CPU ms a query | Median, p99 in ms | Failed | Commit to searchable, median and p99 |
|---|---|---|---|---|
| 800 a second for 15 s, after 20 s of warm-up | 87 | 1,287 | 932 of 11,934 | |
| The same again | 89 | 905 | 411 of 12,142 | |
| 400 for 4 s, while nodes copied | 108 | p99 425 | None | |
| 400 for 150 s, with 200,000 new rows a second and relabelling | 124 | 223, 986 | None of 59,826 | 6.8 and 11.2 s |
| The same for 60 s, with ten nodes killed after about 12 s | 110 | 3,266 | 8,971 of 23,978 | 10.2 and 17.4 s |

The ten minutes at 800 a second were left out, since the cluster did not bear that rate without ingest. There was no compaction or expiry. The CPU times include the nodes' copying.

A full scan checked 974 answers of the last two loads, and none was wrong. In the longer one the recall was 0.991, over 45 to 72 answers of each kind. The lowest were 0.965 for `anti-correlated` and 0.980 for `prompt`.
The whole run took 49 minutes and 187 core-hours.

### Where the time goes

These are the means of 64 explained queries, with the coordinator's share.

| Stage | Calls | Work | CPU ms | Limit |
|---|---|---|---|---|
| `cells` | 4.3 | 356,000 entries | 15.8 | 1.1 |
| `scan` | 34.0 | 4,500 cells | 31.4 | 1.8 |
| `marks` | 5.3 | 2.05M marks | 28.2 | 3.0 |
| `rows` | 6.2 | 6.2 reads | 4.4 | 0.3 |
| All stages | 50.8 | | 80.8 | 6.3 |

The last prediction, from one process at 100M rows, was 42 to 48 ms. It had the marks at about 5 ms. Release 0.3.0 took 47 ms, with 3,000 cells and no marks.
At 800 a second, a typical machine spent 45% of its time in programs and 33% in the kernel, and read 120 MB a second from its disk.

Overload also made the nodes [copy a third replica](bugs/H70-overload-breeds-copies.md), so all later loads began with full disks. Under ingest they then read 2.6 MB a query from the store, of which the queries themselves took 0.16.

## What went wrong

Writing the table took 28 minutes instead of 4, and over half of the run's core-hours. All 192 uploads ended up at the slowest store, where each timed out and began again, so that almost none was finished.
The first guess was a sick machine, but the second try collapsed on another, and then on its fresh replacement. Letting the writers go on 3.5 s apart ended it.

Three nodes reported hardly any uncovered segments just after their start, before the directory existed. A script must wait for that metric on all nodes.
