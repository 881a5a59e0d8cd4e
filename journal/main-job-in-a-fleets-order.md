# The main job in a fleet's order, on the query nodes

## The problem

At 07c9cbc7, [the benchmark](users-rates.md) with `--streams 6667` had a p99 of 266 to 441 ms and 15.3 CPU ms a query. The targets are 200 and 10.
**The causes of second waves are gone at 0.18 of that size. The CPU time fell by a few percent at most, so that target is not reached by this work.** No figure here is of the full size.

## How it was measured

Rows, files, segments, streams and rates were 0.18 of the benchmark's: 3.64M rows, 146 queries and 36,400 new rows a second. Four nodes and two indexers had four cores, and the store, the writer and the load two others.
Other programs kept the rest of the machine busy, and the builds had no link-time optimisation. A patch logged the stages of each slow query, each object's role and each read of the index.

The writer's compaction starved the store on those two cores, which made up to 130 fetches late. So in the next table the writer had the lowest priority. The benchmark itself is unchanged, and its store shares cores with its writer too.

## The slowest queries

Commit 5183bda3 and the newer build ran alternately. Each run measured 5,803 queries, of which none failed, and none of the 286 checked answers was wrong. The counts include the warm-up. The newer build also had other work on the indexers.

| | Before | After |
|---|---|---|
| p99, ms | 198, 188, 173 | 159, 157, 191 |
| CPU ms a query | 10.5, 10.3, 10.9 | 9.8, 9.4, 10.8 |
| kB that a query reads itself | 64, 56, 65 | 39, 39, 39 |
| The most waves of an explained query | 3, 2, 3 | 1, 1, 1 |
| Over 175 ms, for a wave of the index | 32, 31, 18 | 0, 0, 0 |
| For whole pages | 1, 1, 0 | 0, 0, 0 |
| For a search of over 25 CPU ms | 1, 2, 0 | 0, 0, 1 |
| For the cores, or a late store | 44, 34, 26 | 15, 17, 88 |

No slow query waited for a footer or a page map. The waits for the cores follow the host's load, and vary more than the builds differ.

| Cause | Change | Its own effect |
|---|---|---|
| A node took calls for a copy that it had just dropped | [H830](bugs/H830-calls-taken-for-a-dropped-copy.md) | Not measured apart from the smaller columns, which also leave the disks more room. With both, 0, 1 and 18 slow queries read the index, the last two on disks a tenth smaller |
| It dropped the row maps of the served version | [H831](bugs/H831-row-maps-dropped-while-served.md) | That run's 18 were all of this kind. On the same disks, two runs then had none |
| A file's ten narrow columns were read in ten waves, which took 0.7 to 1 s, and its version did not wait | They share their waves, and still take turns at one core | A file takes 0.12 to 0.25 s. A query's own reads fell from 46 to 37 kB while the disks still had room |
| Interleaved columns took 91 bytes a row, and 63 with zstd once the disks lacked room | [Symbols](narrow-pieces.md#symbols-in-place-of-both-compressors) | 62 bytes a row throughout. Packing fell from 5.5% of the profile to 3.1% |

## Where the CPU time goes

These are shares of one profile each, of 38 s, so a point is about 0.1 ms. A query stands for 250 new rows. The limits are arithmetic from the journal's single costs.

| Work | Before, % | After, % | Limit, ms |
|---|---|---|---|
| Lists, probes and scans, with their filters and words | 31.6 | 32.0 | |
| Other filters and texts | 2.6 | 2.6 | |
| The coordinator, HTTP and the rest | 18.7 | 21.4 | |
| Calls, and parking threads | 16.0 | 16.0 | |
| Ten reads of the store | 5.9 | 5.5 | 0.53, at [53 µs each](store-reads.md) |
| Decoding ten vectors and thirty cached values | 10.1 | 11.0 | 0.3, at [23 µs a vector](partial-pages.md) |
| Versions, and following the table | 2.2 | 1.9 | |
| Ingest: decoding and packing narrow columns | 7.9 | 4.5 | 0.25, for two owners at 0.5 µs a row |
| Ingest: copies, the disk's writes, signs, mounts and plans | 5.0 | 5.1 | 0.1, to move 130 kB three times |

**Ingest's own work is now a tenth of the time, and all the rest is the queries'.** A run with commits and files of the full size, one every 5.5 s on 4M rows, had the same shares within two points.
No function of the row fetch has over 1.5%. Its distance from the limit was not traced, and may be [cold code](call-cost.md#cold-code). Filter sets that a commit voids were not counted apart, but all filters and texts take 8%.

## What did not help

| Tried | Result |
|---|---|
| Indexers at a niceness of 10 | A p99 of 171, 180 and 162 ms |
| `SCHED_IDLE` for the indexers' background, `SCHED_BATCH` for their other threads, and slices of 0.5 ms for the nodes | They took turns within two runs. The nodes' threads waited 1.0 to 2.0 s for each second that they ran, and 1.4 to 1.7 without any of them |

## What stands in the way

- **The searches.** The benchmark's 20M rows take about 5 ms more than these 3.6M, and that was not profiled. If ingest has the same share there, a query would take 13 ms without any of that work.
- **Full cores.** In the tenths of a second in which queries queued, the nodes' async threads had 1.95 of the four cores, fresh builds 1.0, packing 0.26 and idleness 0.2. The benchmark keeps 19 of its 22 cores busy.
- **A row is packed three times,** where two would do, since merges and compactions give its file to other owners. Copying packed pages from a peer would save about 1.5%, and was not built. With three zones it would save more, which was not measured.

## At full size, on an idle machine

The benchmark ran on 20M rows with `--streams 6667`, in turn with release 0.6.0, three times each. **The targets of 200 ms, 10 CPU ms and 300 s are all missed.**

| What | 5d73a019 | ee9e02eb |
|---|---|---|
| Failed, of 32,102 | 0, 6,427 and 101 | None |
| Median, ms | 143, 481 and 171 | 131, 132 and 131 |
| p99, ms | 428, none and 1,164 | 316, 245 and 312 |
| CPU ms a query | 15.7, 22.2 and 17.1 | 15.9, 16.0 and 15.6 |
| The indexers' CPU s | 429, 580 and 404 | 323, 317 and 321 |
| Commit to searchable, p99 s | 8.7, 15.5 and 10.7 | 6.9, 6.4 and 9.9 |
| Most waves of reads | 3, 4 and 4 | 1 |
| The first indexing, rows a CPU s | 42,000 to 52,000 | 68,000 to 72,000 |
| Wrong, of those checked | None of 3,986 | None of 4,284 |
| The lowest recall of a kind | 0.990 | 0.990 |

The host withheld 284 and 101 CPU s from the release's second and third runs, so those say little. On a quiet host it had failed 435, 0 and 59 queries, at 15.2 to 15.8 CPU ms and 369 to 426 s for the indexers.

So the indexers gained, and second waves are gone. But neither the p99 nor a query's CPU time is better than at 07c9cbc7, before this work, which had 441, 266 and 267 ms and 15.2 to 15.6 CPU ms on another machine.
The small runs above did not show that. By them, the slow queries wait for full cores, which nobody has checked at this size.
