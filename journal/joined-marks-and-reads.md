# Fewer waits for the memory and the disk

## The problem

[At a billion rows](billion-at-the-users-rates.md#where-the-time-goes) a query took 70 CPU ms against a limit of 7. `marks` had 18 of them, at 13 to 21 ns a mark, and a query made 330 reads of the cache's disk.
Only changes that leave every answer the same were open. **Probes now take a quarter to a half less, and the disk gets a third fewer reads. `cells` is as it was, and the aim of half a query's cost is missed.**

## How it was measured

The machine was a virtual Xeon under a load of 30 to 70, where equal runs differed by up to half. AVX-512 was hidden from the first three rows' programs, since the real machines lack it. No build had link-time optimisation.

| Name | Command | What it lacks |
|---|---|---|
| The corpus | `corpus reference --rows 32000000 --segment-rows 2000000 --nodes 4 --shards 4 --ranker directory --queries 30`, after `experiments/small-pool.patch`. The builds shared one core, and a time is the best of four passes | Eight shards, and their size |
| Eight shards | `mark_cost --rows 8000000 --times 8 --joined-mib 1,200,1024 --probes 60`, three times in turn | Shards that differ |
| The loop | `Test::passing` alone, on random lists in 770 MB. The median of 1,500 batches, in turn | All else of a probe |
| The nodes | Four nodes of a development build, on 4M rows of 64 dimensions at 40 queries a second. Their caches' files were dropped from the page cache each second | Speed, and 256 dimensions |

All 14 kinds of the corpus's mix kept their digests and their counts.

## What each change gains

| Change | Gain by itself |
|---|---|
| A stripe's owner joins the marks of a level's shards, so that those of each key lie side by side | With eight shards, a usual probe went from 14.0, 10.7 and 12.9 ns a mark to 5.7, 5.8 and 8.3. One four times as deep went from 10.4, 9.6 and 8.8 to 4.8, 5.2 and 5.9. In the corpus, with four shards, 1.24 and 3.54 ms became 0.87 and 2.62 |
| The count of bits takes four lines at a time | The loop takes 7 to 13% less from the memory, and 27% less from the processor's cache. In the corpus that is within the noise |
| A disk's wave reads blocks in the same or adjacent pages at once | The nodes made 280 reads a query in place of 420, and read 1.6 MB in place of 2.0, in both pairs of runs |
| A hint is looked up in the disk's list only when the store is asked. Objects' names are compared as numbers. A fetched block takes one descent of its tree, and not two | Not timed alone. The functions that they shorten had about 5% of a release build's profile on those nodes |
| A cell's rows are tested against the bar in whole words | Not seen in the corpus. That test had 1.9% of the same profile |

With the last three rows together, the nodes took 24.8 and 25.6 CPU ms a query, against 29.3 and 24.9. Those builds also differed by other work. **So no gain in time is shown for them.**

## Joining

| The loop, in ns a mark, before its own change | A list of 10 marks, as of one shard | 40, as of four | 80, as of eight |
|---|---|---|---|
| Huge pages | 12.4 | 7.2 | 5.8 |
| Small pages | 25.1 | 11.7 | 8.0 |

The real machines' times are like those of small pages here. Whether their marks lay in huge pages is not known. The small nodes above had about 70% of their heaps in them.

| Option | Verdict |
|---|---|
| Filing a stripe's marks together | A new format |
| A joined copy beside the shards' own | It takes three quarters more memory for the marks |
| Mounting a level as a whole | A node may drop a shard's blocks from its disk once that shard is mounted, before the others have come |
| **Each shard points to its lists, and joining moves that pointer** | Chosen. Probes go on meanwhile, and the old lists are freed. Up to 1 GiB is held twice. Joining 340 MB took 0.1 to 0.7 CPU s |

Each shard reads a share of its own, which follows its size. So the joined lists keep where each shard's marks start, and the last few keys are read shard by shard.

## What did not pay, or was not built

| Idea | Result |
|---|---|
| Reading a probe's lists in the order of their keys | In a bare loop, nothing with huge pages. With small ones, 4 to 25% less. Joining took 44 to 73% less there |
| One, four or sixteen parts of the run in turn, other distances ahead, or the first cache | The same, or up to a quarter worse with one part |
| A look-up in every byte of a register, and not every second, in the entries' kernel for AVX2 | Not built. By arithmetic it takes a quarter off that kernel, which had under a tenth of the corpus's searches |
| Checking a block from the disk once, and not twice | Not built. All checksums had 0.8% of the nodes' profile |

## What is left

- `cells` takes several times as long on real machines as here. That is still not traced.
- In the nodes' profile, the disk's readers had 17%, mostly in the kernel. A scan's wave still passes through a second thread.
- The coordinator puts every sighting of every stripe into a sorted map, one at a time. With many stripes that may matter, and it was not profiled.
