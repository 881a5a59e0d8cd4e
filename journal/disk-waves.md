# The disk cache, when the disk matters

## The problem

[The first design](node-cache.md) assumed that the page cache holds the file, or that the disk is a fast one with room. Three tests broke it.

| Condition | What happened | Cause |
|---|---|---|
| The index exceeds the page cache; a disk of 20 operations a second | A cell took 63 to 82 µs, and replies came 6 s after their deadline | One `pread` at a time, with read-ahead, on the async threads |
| 40,000 small pages in a cache of 256 MiB | 75 to 99% of queries failed | A second limit, of one extent for each 16 KiB, that the plan did not know. Eviction then swept protected extents four times under the write lock, and took them |
| A full disk | An idle node downloaded 7 to 29 MB/s for ever | The cache kept reporting its full size |

## Reading

CPU µs for a read at a random place, on ext4 in a virtual machine under a load of 40 to 60. A batch is 64 reads.

| 4,000 bytes that the page cache lacks | Three runs |
|---|---|
| `pread`, with the kernel's read-ahead | 35 to 66 |
| `pread`, with read-ahead off | 32 to 35 |
| `POSIX_FADV_WILLNEED` for a batch, then `pread` | 13 to 15 |
| io_uring, buffered | 14 to 15 |
| io_uring with `O_DIRECT` | 5.3 to 5.6 (the prototype's: 2.5 to 5) |

I first built buffered io_uring, and only then measured that it gains nothing over advice. Filling the page cache is the cost. So seven waves in eight now read
directly, and the eighth by advice, through which a block that is often read soon reaches the page cache. Advice is also the whole path where io_uring or `O_DIRECT` is refused.

| Finding out whether a read of 2 KB would wait | A hit | A miss |
|---|---|---|
| `pread` alone | 1.3 | 47, and blocks |
| `RWF_NOWAIT` | 1.2 | 10, since this kernel starts the read, alone. tmpfs refuses the flag |
| `mincore` on a mapping that is never touched, then `pread` | 1.6 | 0.6 |

`mincore` it is. A miss makes the computation pending, like a miss of the disk itself, and the disk's wave goes before any wave of the store. The store thus gets the same waves
whatever the page cache holds.

A scan starts again after each wave, and by its profile took about eight at first, one for each step of its cut. It now asks for the best of all blocks that its cut leaves.

| CPU µs a call of 128 cells (`cell_cost --shelved --cache-dir`) | Typical, second layer | Typical, both | Unfiltered, second layer | Unfiltered, both |
|---|---|---|---|---|
| A wave for each step, one run | 949 | 2,281 | 1,885 | 4,937 |
| The best blocks in one wave, one run | 649 | 2,199 | 1,209 | 3,990 |
| Later, buffered, three runs | 772 to 918 | 2,094 to 2,786 | 1,169 to 1,560 | 3,265 to 5,653 |
| The same with direct reads | 528 to 632 | 1,575 to 2,660 | 651 to 2,073 | 3,613 to 4,545 |

**The aim of 5 µs a cell is missed when the signs come from the disk too:** a typical cell takes 12 to 21 µs and an unfiltered one 28 to 36. With the signs in memory, a
typical cell takes 4 to 5, and an unfiltered one 5 to 16. Beside the read itself there are two thread switches a wave, the scan that is repeated, and copying the signs into new memory.
A scan that could resume, and not start again, is the next thing to try.

On a billion rows, second copies pushed the segments in use out of the page cache. Those of 32 MiB or more are now synced and dropped from it.

## Waves without a thread

On machines that reclaim idle page cache, a query on a billion rows made 25 waves of about eight reads, and each went to a reader's thread and back. `experiments/asynchronous-reads.patch`
submits a wave from the task itself, by Linux's own asynchronous reads, and an `eventfd` wakes the task through the reactor. io_uring would also wake the thread that submitted.

Three nodes on 4M rows ran beside three of the old kind, on one virtual disk and a busy machine. Their caches' files were dropped from the page cache twice a second.

| Load | CPU a query, against threads | Context switches, with threads and without | p99 ms, with threads and without |
|---|---|---|---|
| 50 q/s, five runs | 0.90 to 0.95 | 73 to 85, and 43 to 52 | 156 to 195, and 168 to 215 |
| 100 q/s, two runs | 0.90 and 0.92 | 67 and 73, and 38 and 40 | 185 and 190, and 205 and 206 |
| 120 q/s, six runs | 0.84 to 0.95 | | 217 to 556, and 245 to 1,096 |
| 70 q/s on each of four clusters, which saturated the disk | 0.88 to 0.96 | | 299 to 1,261, and 355 to 3,975 or refusals |

The p99 was worse in every run, so **the threads stay**. The cause was not proved. No read was refused at 100 q/s, and neither batches of 256 nor rousing a second worker before each computation helped.
Submitting took 0.26 ms at the median and 2.6 ms at the p99 under `strace`, during which the worker serves nothing else. A first version destroyed the queue of a wave that was given up, which takes 50 ms, and so collapsed under load.

## One limit

An extent takes whole pages of 4 KiB, so room is the only limit, and the plan counts that room. The list of extents is a hash table of objects with a sorted vector each,
in place of one tree. Protected extents leave the clock, and are never evicted: a write that finds no other room is dropped. The writer gives up the lock after each
step of the hand. With the 40,000 small pages, none of 1,000 queries failed. That was a debug build on a busy machine, so its latency says nothing.

## A full disk

A failed write closes all free space, so the cache reports what it holds as its size, and the plan stops asking for more. Every 10 s the writer tries the
place that failed, with zeros, so a retry costs no download. In 45 idle seconds the node then read 0 MB. Reserving the whole file at the start was the alternative, but
it takes the space of every node that never needs it, and does not help where a disk fails later.

## Not measured

The disk of 20 operations a second was not run again, nor 720,000 pages, nor the reference mix with a page cache of a fifth of the index. A test only shows that a range
outside the page cache is never read on the caller's thread. A lone node on such a disk fails queries at their deadline, and does not turn to the store.
