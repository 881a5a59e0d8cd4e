# The CPU time of a query, once no pass is left

The marks end the pass over the table. The aim was then a quarter of the CPU time of 0.4.0 for the mix at 40M rows, and half for one row by its key.
**These changes reach neither.** They take 5 to 7% off the mix and 4 to 8% off a key, and probably more off the mix where there is no AVX-512.

## How it was measured

Four nodes ran at 40 to 100 queries a second on six cores of a virtual Xeon, under a load average of 40 to 120, without hardware counters or link-time optimisation. So two or more clusters always ran
side by side, and figures compare only within a row. Tables had 4M to 16M reference rows in 23 to 29 segments. Two clusters of one binary [differ by up to 7%](call-cost.md#cold-code), so a smaller gain is known
only from its share of the profile.

## Where the time goes

This is the mix at 16M rows with the marks, before the changes below. It took 10.9 ms. No function had over 6%.

| Share | Work |
|---|---|
| 15% | Reading the second layer, and scoring rows by it |
| 16% | The directory: 6% for its listing, and 8% for the probes |
| 10% | The rest of the scan |
| 3% | Filters and postings on the scanned cells |
| 11% | Fetching rows |
| 6% | The coordinator's rule, of which half is sorting |
| 39% | All else: mostly HTTP, calls, their coding, the runtime and timers |

A call takes about 0.15 ms, a typical cell 1 µs, an unfiltered one 3, a block of the second layer 4, and a cell that is only listed 0.25. Those are estimates from `explain` and the profile.

## What each change gained

| Change | Before | After | Measured by |
|---|---|---|---|
| A cached block is read with one system call, and not two | 10.7% | 9.4% | The mix's profile, at 16M and then 10M rows |
| The allocator trims a thread's cache every 4 MiB | 1.62, 1.65 and 2.93 ms | 1.46, 1.55 and 2.78 | A key twice, and BM25, with this alone set to 16 MiB |
| A query's ways are boxed, and numbers are encoded without `memcpy` | 3.4% | 2.9% | `memmove` in those profiles |
| hyper's wakes of its own task stay within it | 4.9% | 3.4% | Parking in those profiles. They had caused 1.1 of a key's 3 `futex` wakes, and each woken thread wakes another |
| One key needs no bitmap of its segment | | | Not timed alone |
| **All of the above: the mix** | 9.96 and 10.35 ms | 9.25 and 9.87 | Side by side, at 10M rows |
| The same: a typical query; BM25; a key | 9.31; 3.66; 2.02 and 1.88 | 9.21; 3.35; 1.85 and 1.80 | |
| Rows are refined in single precision, and a closer look keys fewer cells | 11.0 and 15.5 ms | 9.8 and 14.1 | The corpus: a new vector and a prompt with the closer look, at 2M rows, one run |
| With AVX2, the directory looks sums up in tables | 13.6 ns a code | 4.5 | The loop alone, at 256 dimensions. At 768 it went from 28 to 10 |
| With AVX2, the segments' loop shuffles the query and not each row | 11.6 ns a row | 9.3 | The same, for 100 rows. Three rows went from 22 to 28 each |

The last two came from a run at 40M rows on a processor without AVX-512, where that loop was 14% of the profile of typical queries and prompts. They were not timed on nodes.

**One call for a block.** [Earlier](disk-waves.md#reading), `RWF_NOWAIT` lost to `mincore` because its misses are dear. It is now tried only after 64 hits in a row, and a file in memory needs neither.
A hit of 2 KB on the local disk takes 1.0 to 1.1 µs, against 1.5 to 1.7. On tmpfs it takes 1.6, against 2.1 to 2.2. I had expected to gain all 3.7% that `mincore` showed,
but it had also taken cache misses that the read now takes.

## What did not help

| Tried | Result |
|---|---|
| Refining only likely hits during a scan, and the possible ones at its end | 170 blocks a query, against 173. I had guessed a third fewer, but the first cells already give a tight cut |
| [A guessed bar](second-layer.md) on tables of any size | 2 to 6% off the mix and 13 to 16% off prompts. But remote queries lose recall: the worst kind of `documents` fell from 0.999 to 0.944, and that of `clutter` from 0.968 to 0.956. [Its slack](#the-bars-slack) is gone since |
| One worker thread a node, or 26 | 8.9 ms for a typical query either way, against 9.2 with six |
| The heap in huge pages; the code too | 0.90 to 1.09 times the CPU; 0.99 to 1.24 times. Perhaps that is because nodes then no longer share their code's cache lines |
| Copying blocks from a mapping of the cache file | 0.9 to 1.0 µs, and 2.6 at first on tmpfs. A failing disk would end the process |
| Sorting ranked cells by one number of 128 bits | 51 ns a cell, against 38 |

## The bar's slack

A guessed bar stood if the last hit lay above it by under 0.4 of the best rows' margin. Once every table had such a bar, long scattered rows among tight ones had a recall of 0.945 to 0.963 under dot
(`test_recall_holds_whatever_the_scales`), and 0.997 without the bar or without the slack. The likely cause is that the wide rows' margin spans many tight rows' scores.

Now a bar stands only if the last hit lies within it. On four nodes at 10M rows, that leaves it no gain: the mix took 5.94 and 6.95 ms with it and 5.96 and 6.85 without, and a prompt 19.6 and 18.5,
under a load average of 15. More nodes were not timed.

## What is left

- **The second layer.** Each holder refines its own best rows, so four nodes read several times the 30 to 40 blocks that one holder needs for a typical query at 1M rows. A better guess at the bar would save most of that.
- **Narrow columns at 64 dimensions.** A typical query there reads 1.3 MB from the store, and spends 17 of its 24 ms outside its stages at 10M rows. The reference disk is probably too small for those columns.
  With too small a disk at 256 dimensions, a key took 14 ms, nearly half of it to decompress missed pages and compress them for the cache.
- **A key** takes 1.4 to 1.9 ms, of which its search and its row take 0.2. At 100 queries a second, about five of its nine wake-ups are timers, and idle nodes alone account for 0.2 ms.
- **Cold code.** [A profiled build](call-cost.md#cold-code) gained more than all of this together.
- **The closer look** keeps its layout, since the reference mix no longer takes it. Unfiltered, its pass takes about 12 ns a stretch, and the exact keys of the cells take as long again.
  A prototype that sorted parts of stretches by their labels took 7 ns a matching row of a typical query, against 170. It needs 17 bytes of memory a row, and does not help unfiltered queries.

## One round for a key

A key took two rounds of calls to the same node: one for its address, and one for its row. A node whose ranking finds exactly one row now sends that row's values along, if its caches have them.

| Option | Verdict |
|---|---|
| The holder reads the store for the row too | Not built. Another node's rows may win, and then the query would wait for two waves |
| Only where the directory leaves one segment | Not built. Under ingest it always leaves the newest segments too |
| **Any lone row, from the caches alone** | A key took 1.81, 1.85 and 1.79 CPU ms, against 2.42, 2.35 and 2.37 |

Two clusters of four nodes ran side by side on 5M rows, at 100 queries a second and a load average of 140 to 260. The builds also differed by other work of that hour, and the mix took 0.89 to 0.98 times the CPU.
Only 0.4 ms of a key are now spent within its query and its call. The rest is HTTP, sockets, timers and following the catalog.

A first run began 8 s after the nodes were ready, and showed the newer build's mix up to a quarter dearer. Its nodes were still packing their narrow columns.

**What is left of a key.** On four nodes and 5M rows, commit bfd5146d took 1.2 to 1.4 CPU ms and 7 context switches at 100 queries a second, but 0.57 ms and 2.3 at 1,000. The nodes took 26 ms a second without any query, mostly to follow the table.
In the profile, parking threads had 15%, writing to sockets 7%, planning 7% and the search with its row 14%. Ending the timers of the lag and of the peers' silence would save under a tenth, by their share of the switches.
No such change reaches the target, and none was made.

## Indexing

Indexing needs a tenth less CPU to be three times as fast as Lance's. Its profile is as flat as a query's: copying takes 8%, splitting texts 5%, waking threads 5%, and the rotation 4%.
These three together took 37.4 CPU s for 5M rows, against 38.4, in one run side by side.

| Change | Share of the profile, before and after | Verdict |
|---|---|---|
| The Walsh-Hadamard transform in AVX-512 registers | 3.2% and 2.6% | Kept. I had expected it to halve |
| Waiting vectors are read in place, without a copy | Copying fell by 1.9 points, and the subtraction that now waits for the memory takes 1.5 | Taken back |
| Fingerprints on the builder's thread | Waking took 4.5% and 5.0% | Taken back. A batch still passes through three threads |

The commit "Try fewer copies of waiting vectors" has the last two. Decoding and building a batch on one thread is untried.

## At 40M rows

These are the runs behind [the manual's figures](figures-of-0.5.0.md#forty-million-rows), in CPU ms a query. The host was busy: the virtual cores waited 64, 169 and 54 s during the newer build's runs
and the cold runs that followed each, and 2, 0 and 25 s during those of 0.4.0. So the step from the earlier 0.42 to 0.40 is within the noise.

| | Commit 0190b36c | Release 0.4.0 |
|---|---|---|
| The mix | 9.08, 11.34, 10.38 | 25.84, 26.14, 28.35 |
| A key | 1.60, 1.63, 1.71 | 1.95, 1.97, 2.40 |
| A key's system calls, and context switches | 36, and 10 | 52 to 54, and 13 to 14 |
| A typical query's | 287 to 325, and 30 to 31 | 786 to 787, and 43 to 45 |
