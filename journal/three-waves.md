# A cold query in three waves

## The problem

On 10M rows in 2,001 segments with nothing cached, the p99 should be under 400 ms. [An earlier entry](cold-query.md) reached three waves, but the directory of cells and the search by marks added more.
Before this work, 400 explained queries of the mix took up to seven. The prototype's replay had shown that 400 ms buys one large wave, two small ones and about 70 ms of work.

All figures are of three nodes, four stores and 5 or 8 queries a second, on a machine whose load was 30 to 260. So the counts hold, and the times are upper bounds. Each is one run.
Reads are those that `explain` counts, which leaves out repeated ones.

| Kind | Waves before | After | Reads before | After | MB before | After |
|---|---|---|---|---|---|---|
| `typical-like` | 5 to 7 | 3, and 4 once in 90 | 1,386 | 2,600 | 26 | 51 |
| `typical-values` | 3 to 5 | 2 | 1,159 | 2,803 | 21 | 55 |
| `vector-new` | 2 | 2 | 311 | 1,139 | 8 | 27 |
| `broad-filter` | 3 or 4 | 2 | 367 | 1,567 | 9 | 39 |
| `prompt` | 2 to 4 | 2 | 1,462 | 3,093 | 40 | 84 |
| `time-window` | 2 to 4 | 2 or 3 | 104 | 110 | 6 | 10 |
| `bm25` | 2 or 3 | 2 or 3 | 1,183 | 219 | 76 | 27 |
| `key` | 2 or 3 | 2 | 5 | 10 | 0.5 | 0.5 |
| The mix | Over three in 115 of 400 | In 1 of 350 | 854 | 1,838 | 21 | 40 |

The queries of the last run have a seed that was not used for tuning. On the first seed, all 400 had the same hits before and after.

## What each change gains

| Change | Gain |
|---|---|
| Mount a stripe's sets | A wave for each query with a filter or a word |
| Mount the bins of keys | One of the example's two waves |
| Ask up to 32 segments for a key, and not the hashes of a cold run | A wave for nearly every example and key |
| Read the cells of later rounds beside the first scan | One or two waves for a quarter of the typical queries and four prompts in five. It doubles or triples the reads |
| Rank BM25 in cold runs, with a word's lists in the wave of its dictionary block | About 12 reads and under 10 CPU ms, where three optional words took 1,900 reads and 150 to 1,165 ms of search |
| Ask all segments at once for a phrase | A wave. It still reads 150 to 220 MB |
| Send a small wave four times | The example's wave takes 44 ms at the median and not 75, by arithmetic |
| The same for the rows of a query that has read the store | About 90 ms in place of 122 |
| Count a page map once among the segments that share it | A hundred segments each claimed room for the same map, so most maps stayed unmounted, which cost the rows one or two waves |

## Reading ahead

A warm query must not pay. So the first scan is sent as before, and a node that lacks a copy refuses it at once. The coordinator then sends it again with the cells that `Search::foresee` names.
Those are only fetched, so the hits cannot depend on them. Later scans took up to 2.3 times the cells of the first, and 2.5 times as many are fetched. That was enough for 398 of 400 queries.

Each scan also samples 64 cells at a stride that depended on its length, which nobody could foresee. Later scans now draw theirs by a hash of the cell.

A node neither reads ahead nor repeats reads while it makes a copy, while three quarters of its budget for reads are in use, or for 10 s after the store has asked it to slow down. Extra reads once [kept nodes cold](cold-start.md).

## What a node mounts

Keys, sets and the heads of runs are mounted only for the parts that the disk has no room for, within 256 MiB a node. Here they take 58 MB, or 5.8 bytes a row. A lone idle node went from 23.7 to 35.3 bytes a row in all.
Three nodes were ready after 5 s in place of 4, and a lone one first answered after 7.2 s in place of 4.6, on a busier machine.

By arithmetic, 1,000 nodes with 30B rows each own 60M, whose keys take at most 240 MB. A stripe's 3 GB of sets do not fit, so its owners need them on their disks, or a query takes one more small wave.

## Times

| Build | Load | Median ms | p99 ms | CPU ms a query |
|---|---|---|---|---|
| Before | 83 | 423 | 874 | 193 |
| After | 84 | 279 | 563 | 328 |
| After, but with the routing below and without the last fix below | 37 | 237 | 422 | 273 |

## Wrong guesses

- **One scan in ten took 250 ms for one wave.** I blamed nodes that stand in for an owner and must first mount its headers, and made them dearer in the routing. The slow scans stayed, and two seeds of the simulation failed, so that was left out.
  The cause was that one step can reach a node as two calls. The second took over the first one's session, and waited for its cells before it asked for its own.
- **One round over all segments would do for BM25.** Without a memory cache, its CPU time alone was more than the target.

## What is left

- `explain` does not count the wave in which a stand-in mounts headers. How often that happens was not measured.
- A coordinator forgets within a second who lacks a copy, so a cold scan takes about 15 calls in place of three.
- A second scan of 1,600 fetched cells took 60 CPU ms, on one thread a node.
- A cold run with dead rows leaves BM25 to its segments, and a random key costs its example a wave. The benchmark has neither.
- A node that has room for its copies, but has not made them yet, mounts no keys or sets and does not read ahead while it copies.
