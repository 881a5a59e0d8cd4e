# Mining a training set

## The problem

An engineer has twenty failures, and wants 50,000 frames like any of them, no two alike. A search gives 10,000 hits a page, averages its examples,
and fills up with neighbouring frames. The aim was 50,000 separated hits from 10M rows in 10 s.

## The roofline

| Work | Cost | For 10M rows and 20 examples |
|---|---|---|
| Score the signs of every row | 4 to 9 ns for each row and example | 1 to 2 CPU s |
| Read the true vectors that must be ranked | Whole pages, so 8 to 11 times the vectors' bytes from the store | 1.8 GB for 230,000 rows |
| Compare each with each kept hit, plainly | 256 products a pair | 230,000 × 25,000 pairs, or 1.5 × 10¹² products |

So a sweep of all codes is cheap, and no tree of cells is needed to go deep. The vectors should be read once, in the order of the table. The comparisons must be avoided.

## The choices

Only the chosen options were built. The others were judged by estimate.

| Question | Chosen | Rejected, and why |
|---|---|---|
| How to go deep | One sweep of all codes lists up to a million rows with bounds. A 64th of the rows is swept first, to find the score at which the list ends | Pages of an ordinary search. Each begins again at the top, and its stopping rule is made for ten hits |
| Which vectors to read | All, in a few large slices, sized by the rows that a hit has taken lately | Only those of the hits that the codes predict. That is over 50,000 scattered requests and many more waves, and would pay only beyond some 2M rows of depth |
| How to pass over a row | Compare it with the kept row next to it in the index. That settles most rows by one comparison | A search for each row |
| How to be sure that a row is apart | A k-d tree of 64 principal coordinates, whose distances never exceed the true ones | Hashing, which misses pairs and needs many tables. Balls and the triangle inequality, which rule out nothing in 60 and more real dimensions |
| Where the kept vectors wait | In spare memory, and then in a temporary file | A lower `limit` for long vectors |
| How a cut stream fails | Each piece ends with the first four bytes of the next message | Relying on HTTP. Arrow's readers take an end between two messages for the end, so a saved file would pass as whole |
| How it shares a node | Each step is admitted to the bulk lane anew | One admission, which would hold a place for minutes |
| What Python holds | A mapped temporary file | The live stream. It can be read only once, and a failed node could not be replaced |
| How `to_iceberg` writes | Its own Parquet files with the table's field ids, added in the commit that creates the table | PyIceberg's `append`, which turns a null list of structs into an empty one |
| A search by the nearest example | An ordinary search for each example, deepened only for those that turn out to have hits | The other examples' scores as a ceiling. The stopping rule's recall is not calibrated for that |

## What it costs

`bench/mine.py` ran three nodes with the reference caches and the slow store, on 256 dimensions, with 20 new examples for each run.
The machine was shared and had more runnable threads than cores, so CPU time and bytes are the figures to trust.

These are single runs of the first version, through HTTP:

| Table | Cores | Hits | `min_separation` | Seconds | CPU s | Store requests | Store GB |
|---|---|---|---|---|---|---|---|
| 10M rows | 8 | 50,000 | none | 1.1 | 3.0 | | |
| | | | 0.02, about 230,000 rows deep | 4.0 | 9.1 | 13,500 | 1.8 |
| | | | 0.05, about 530,000 rows deep | 11.1 | 24 | 34,000 | 5.9 |
| 2M rows of `curved` vectors | 4 | 10,000 | 0.005 | 3.3 | 5.8 | | |
| | | | 0.02 | 4.0 | 6.3 | | |
| | | | 0.05 | 5.5 | 9.4 | | |

At 0.05, the profile had the decoding of Huffman codes at 15%, the sweep at 15%, waking threads at 12% and the tree at 9%. The separation took 4.0 s on one thread.
Four changes followed, and were measured only together: fewer and larger slices, a separation on all cores, a tree kernel that stays in the first cache, and four Huffman streams decoded in step.
For 20,000 hits at 0.05 from 4M rows, they cut the CPU time from 10.3 to 8.2 s and the store's bytes from 2.4 to 1.9 GB. Those are medians of three runs, not taken in turn, and the builds differed in other changes too.

These are of the second version, on 4M rows and four cores, at a load average of 280 on 32 cores. The request was for 20,000 hits at 0.02, which were exactly those of `exact`.

| Request | Runs | Seconds | CPU s of the nodes |
|---|---|---|---|
| HTTP | 2 | 4.0, 4.7 | 3.9 |
| The command | 2 | 6.3, 3.8 | 3.5 |
| Python | 2 | 3.7, 3.6 | 3.3 |
| HTTP with a window of 2 s, which gave 580,000 rows | 1 | 10.2 | 6.5 |
| HTTP for 1,000,000 hits without a separation. No node took over 730 MiB | 1 | 36.5 | 29.2 |

Beside such requests without a pause, the p99 of the reference mix at 100 queries a second rose from 199 to 1,422 ms. The aim is 250 ms. That is one run, and it is not known how much of it is the machine's.

| A search by the nearest of 20 examples, mean of three | CPU ms | Recall |
|---|---|---|
| 10 hits | 146 | 1.000 |
| 1,000 hits | 208 | 1.000 |
| 10,000 hits | 1,289 | 0.999 |

## Why other clients waited

With the mix at 150 queries a second on 10M rows, at a load average of 250, its p99 was 194 ms alone and 1,576 ms beside mining. Even a row by its key took a second.
**The guess was that mining had too many fetches under way. It was wrong:** the bulk lane already holds at most 64 MiB of large waves on a node, and 85% of the CPU time was on its threads.
The async threads were waiting for locks whose holders, at a low priority, did not get a core. Sampling their stacks showed which:

| Lock | Share of the waits | Change |
|---|--:|---|
| The lane's pool of threads, which each wake-up of a bulk task took | 68% | A porter thread takes it for them (`admission/threads.rs`) |
| The memory cache's shards. Mined vectors also filled all 325 MB of it | 23% | Exports and mined sets put no wide values there |
| jemalloc's arena of large blocks | 7% | None |

After both changes the p99 was 172 ms alone and 273 ms beside mining. That run had a load average of 75, so it does not tell how much of the gain is theirs.

## One sweep

At a separation of 0.05, the first list of 10 rows a hit often ran out, since the sample that ends it is rough. That cost a second sweep of 3 CPU s, and a third slice with 12,000 requests for 22 MB.
The first list now has 20 rows a hit. A sweep takes a cell's likeliest example first, and does not refine a row for another whose floor lies above the row's bounds. So the doubled list still takes 3.1 CPU s.
For one set of examples, the store's requests fell from 28,600 to 16,500, and its bytes from 4.5 to 4.1 GB. The hits were 99.994% of those of `exact`.
[The docs](figures-of-0.5.0.md#features) have the times.

Reading no gaps between vectors would save up to half of the bytes. It was not tried, since a request costs about as much money as 40 CPU ms.

## On a nearly quiet machine

```sh
bench/mine.py BINARY --rows 10000000 --cores 0-7 --rate 800 --check 0 --rounds 1 --seconds 12 --min-separation 0.05 0.02
```

The build was of 896ce372, without LTO. Other work used two cores or more during the first two rows. The third is a further run, through HTTP only.

| Separation | Seconds by HTTP, the command and Python | Seconds beside the mix | The mix's p99 alone, ms | Beside mining |
|---|---|---|--:|--:|
| 0.05 | 5.9, 5.9, 5.5 | 10.2, 10.2 | 132 | 407 |
| 0.02 | 3.5, 5.2, 3.4 | 9.6, 4.1 | 381 | 582 |
| 0.02 | 3.2 | 6.6, 5.9 | 134 | 455 |

**The p99 of 250 ms is missed, and the cause at this rate was not traced.** The mix alone takes five of the eight cores, and each of the three nodes takes all eight for its own, so 24 bulk threads may run.
Another lead is that a query of the mix reads 212 kB from the store beside mining, and 50 kB alone. Its rows may be fetched by a second owner, which lacks their narrow columns.

## A turn for every poll

The cause was again that light queries waited for locks whose holders had no core. The async threads' stacks were recorded at each switch (`perf record -e sched:sched_switch --switch-events`), on a busy machine and a build from before the porter.
In 8 s, they waited over 5 s for the memory cache's shards and over 3 s for jemalloc's locks, up to 1.2 s at a time. Two waited 0.2 s each while the kernel enlarged the table of open files.

Removing such locks one by one has no end. But a holder waits long only if many threads of its priority are ready. Only computations of over 3 ms took turns, and a fetch is thousands of short polls, so each node could have 56 bulk threads ready.
Now every poll needs one of the lane's turns, of which there is one for each core, and a thread takes further polls until its slice is over. Pages are loaded within those turns too, and the table of open files starts large.
These changes were measured only together.

```sh
bench/mine.py BINARY --cores 0-7 --check 0 --rounds 1 --seconds 10 --ways http --min-separation 0.05
```

The builds had no link-time optimisation. The first two rows took turns on a quiet machine. The others shared it with a second such benchmark and two of `bench/features.py`, on other cores.
The commit "Try other priorities, pauses and limits for the lanes' threads" has their switches. The mix alone had a p99 of 133 to 142 ms.

| Build | Seconds alone | CPU s | Seconds beside the mix | The mix's p99 meanwhile, ms |
|---|---|---|---|---|
| Before, bfd5146d | 7.5, 7.0, 7.2 | 22.5, 21.4, 19.8 | 7.6 to 11.6 | 230, 670, 377 |
| **Turns** | 6.6, 6.8, 6.3 | 19.9, 22.1, 18.9 | 6.5 to 9.3 | 145, 159, 150 |
| Turns at the usual priority, with a pause of twice the time that a slice waited for its core | 7.7 | 23.0 | 10.6 | 871 |
| Turns, and 24 MiB of waves under way in place of 64 | 13.3 | 21.2 | 15.0 | 155 |
| The same at a niceness of 5 in place of 13 | 10.8 | 18.9 | 12.0 | 149 |
| Turns, at a separation of 0.02 | 3.8, 3.8, 2.9 | 15.0, 14.3, 11.2 | 3.7 to 8.5 | 313, 328, 155 |

**The last row misses in two runs of three.** Those two also took a third more CPU time for the same work, so the neighbours probably slowed the cores. It was not run alone.

**Two guesses were wrong.** Mining does not fill the store: a small read beside it had a p99 of 119 to 121 ms in every run. And giving up the low priority, which would end the inversion altogether, was far worse.

## Wrong guesses, and what is left

- The separation was expected to be linear with a good tree. An exact search in so many real dimensions still scans a fixed share of the kept sketches.
  So the true comparisons are linear, at most four for each row in the test, but the scan of sketches is nearly quadratic with a small constant.
- The slices first grew only fourfold, and counted rows that were read but could not yet be ranked. They came out too small, and each new slice read the same pages again.
- The store sends ten times the bytes that are needed. Vectors of half precision in the index would end that, at twice the index's size, but could not give exact scores.
