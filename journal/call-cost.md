# What a call costs

At a billion rows a query makes about 60 calls. At 187 µs each they would take more than the whole target of 10 CPU ms. The kernel needs 14 µs in a tight loop.

## How it was measured

All figures are from one machine of 32 virtual cores under a load average of 20 to 130, without hardware counters. So both versions ran at the same time, as two
clusters of processes, and each figure is CPU µs a query on all nodes. They compare only within a row. Every process wakes on cold caches there, and a busy
machine hides what waking an idle core costs. Builds had no link-time optimisation. *Wide* is a sorted query with one call to each node, *key* is one row by its key,
and *typical* is a vector with a word and a filter on 500 segments.

## What each change gained

| Change | Query, nodes | Before | After |
|---|---|---|---|
| A scan is light by one node's cells, and not by the whole round's. "Before" forces the hand-over of the thread that a round of over 1,024 cells caused | Typical, 16 | 24,700 to 33,700, and 143 to 212 context switches | 16,700 to 25,000, and 46 to 56 |
| Futures are boxed once, and messages start with room. A query's future had 224 KB and a call's 39 KB | Wide, 8 | 2,720 to 3,360 | 2,520 to 2,790 |
| The same | Key, 8 | 1,560 to 1,620 | 1,220 to 1,310 |
| One clock counts all links' silence, and a ping waits 50 to 75 ms | Wide, 16 | 6,210 to 6,470 | 5,970 to 6,170 |
| The task that makes a call or a reply writes it | Wide, 16 | 5,970 to 6,170 | 5,420 to 5,900 |
| One task reads all replies | Wide, 32 | 9,350 to 10,540 | 8,610 to 10,050 |
| A called segment is found by its index, and not by name in three tables | Typical, 16 | 18,900 to 25,900 | 16,700 to 25,000 |
| Reads of 16 KiB under TLS, which asks for 4 | Typical, 16 | 18,000 to 25,300 | 16,700 to 25,000, within the noise |
| A round's replies come through one channel | Key, 3 | 1,190 to 1,380, and 4.1 to 5.1 switches | 1,130 to 1,600, and 3.1 to 4.2 |
| The same | The mix, 16 | 21,700 to 25,400 | 21,100 to 24,400 |

Rows now travel without their Arrow schema. That was not timed alone: writing and reading them fell from 4.8% to 3.3% of a key query's profile.

`bench/calls.py` gave 164, 164 and 102 µs a call for `4ed8aed`, alternately with 98, 102 and 200 for all of this. The load average rose from 60 to 104 during the
last pair. On 32 nodes at 600 q/s, before the last change, the wide query gained only 7 to 9%. One row by its key on one node went from 920 to 1,020 µs to 720 to 850.
**The targets, three times the kernel's limit and a third for a key, are missed.**

## Two traps in the libraries

An `async fn` that awaits its argument holds it twice. Four such wrappers made 15 KB into 224, and each move copied it all, which also emptied the processor's caches.
Clippy's `large_futures` shows the sizes.

`FuturesUnordered` wakes its own task whenever it has polled all its futures and none is ready. Tokio takes a task that wakes itself for spare work, and wakes another thread.
A set of one future does so on every poll.

## What did not help

| Tried | Result |
|---|---|
| Sleeping 0.3 or 1 ms after a wide round, so that replies come together | As many context switches. On a busy machine they already do. It might help on idle ones |
| The program's code in huge pages | Between 12% less and 42% more, run by run |
| The heap in huge pages on small nodes; rarer collection of the allocator's thread caches | No change |
| One worker thread | 5 to 9% less, which shows the most that is left in waking workers. One long search would hold up the whole node |

## What is left

Of the wide query on 32 nodes, 40% is the kernel, 12% the search, 10% the runtime and 6% TLS, and no other function has 4%. It is code that runs once for each wake-up, on cold
caches, so fewer calls are worth more than cheaper ones. A key query is as flat: the kernel 22%, HTTP 15%, parsing its filter 7%.

An idle node takes 5 ms a second, in 50 wake-ups. On 32 nodes at 800 q/s that is 0.2 ms a query, so it was left alone.

## Cold code

A key query's profile has no function of the program over 3%, and every small step is slow: tokenising its filter takes 25 µs. A node runs each piece of code once, then
other code, so it waits for instructions, addresses and branches that it has forgotten. So the two levers are fewer wake-ups, and less code to fetch for each.

The clusters again ran side by side, under a load average of 70 to 150, with the reference mix on 4M rows. *Many* is 508 segments on eight nodes of four threads, and *few* is 16 segments on three.
Two clusters of one binary differed by up to 7% in a run, so a gain under 3% is known only from the profile or the counts.

| Change | Shape | CPU without it, against with it, in each run | Other evidence |
|---|---|---|---|
| Code laid out by a profile (`scripts/build-profiled`), against thin link-time optimisation | Many | 1.19, 1.23, 1.21, 1.22 | |
| The same | Few | 1.25, 1.23, 1.19, 1.21 | |
| The same, one row by its key | Few | 1.40, 1.55, 1.36, 1.40 | |
| A coordinator is woken once for a round's successes | Many | 1.10, 1.03, 1.07, 1.07, 1.02, 1.04 | |
| A long computation stays on its worker while half of the turns are free | Many | 1.12, 1.02, 0.97, 1.08, 1.04, 1.00 | A node on a billion rows had 698 threads |
| A round's first check comes after 125 ms, and not 40 | Many | 1.09, 0.97, 0.97, 1.04, 1.02, 0.95 | One context switch less |
| [Small blocks move by the allocator's short path](allocator.md#moving-small-blocks) | Many | 1.09, 0.97, 1.01, 1.02, 1.02, 1.00 | |
| None: the same binary again | Many | 1.06, 1.01, 1.01, 1.05, 0.93, 0.97 | |
| One worker is roused and not two, and a store read no longer wakes its own task | Many | Not timed alone | `futex` calls a query fell from 34 to 19, with other changes |
| The scheduler's counts stay open | | Not timed | Opening them was 1.1 to 1.9% of a node on a billion rows |

The profile comes from another table and other queries than those that were timed, but from the same generator and mix. It is not checked in, since it fits only one state of the code.
Twenty features that the training never uses took 0.70 to 1.25 times the CPU (`bench/features.py`, one run of eight queries each). Only two kinds of facets took more, and indexing was 4% faster.

**Where wake-ups came from.** Tokio wakes a second worker when a task wakes itself or two are ready, and a worker that finds a task then wakes a third. That chain was half of all wakes.

- `block_in_place` gives the worker to the thread of the blocking pool that has been idle longest. At 70 hand-overs a second, 700 threads each ran just often enough to stay alive, on cold stacks and allocator caches.
- A worker that computes leaves the sockets unwatched, so another must be roused. Two empty tasks do that, but the roused worker finds one and wakes a third. A task that wakes itself is taken
  back by its own worker before the other arrives.
- A `Shared` future wakes every task that has polled it, also the one that finishes it. A wave's requests now lie in `OnceCell`s.

| Tried | Result |
|---|---|
| A worker sleeps 1 ms or 2.5 ms before it waits for sockets, so that calls come together | 0.97 to 1.11, and 0.90 to 0.99 times the CPU at 300 q/s, with as many context switches. Every round would be later, so it was dropped |
| The program's code in huge pages; no `mincore` before a read | 0.96 to 1.05, and 0.90 to 0.99, in runs whose noise was 10%. The second is no option on a slow disk |
| Freed pages kept for 60 s, and not 10 | No gain on few. On 508 segments and four nodes, 0.3 to 1.6 page faults a query against 2.5 to 3.9, and 1 to 6% less CPU. One arena gave 0.5 to 1.5 faults. Neither was taken, since their peak memory and contention were not measured |
| [Disk waves without a thread](disk-waves.md#waves-without-a-thread) | 5 to 10% less where the disk is read much, but a worse p99 |
| Coding a listing's numbers without a call to `memcpy` for each | 8.6 ns a cell against 14.7, alone. That is 0.06 ms for a listing of 10,000 cells, so it was left |
| Fewer packets | Not tried: a call takes only 0.6 bare acknowledgements beside its two packets |

**Against release 0.2.0.** These ran side by side under a load average of 30 to 65, and include the changes to the search of the same day. The plain build had no link-time optimisation.

| CPU a query | 0.2.0 | Plain build | Profiled build |
|---|---|---|---|
| The mix on few, at 400 q/s, ms | 8.1, 9.1, 9.0, 8.1 | 6.7, 7.1, 7.1, 6.6 | 5.4, 5.9, 5.8, 5.4 |
| One row by its key there, ms | 2.1, 2.0, 2.2, 1.9 | 1.9, 1.8, 2.0, 1.7 | 1.4, 1.3, 1.4, 1.3 |
| One more call (`bench/calls.py`, 800 q/s), µs | 105, 118, 192 | 116, 145, 191 | 97, 152, 150 |

**All three targets are still missed:** a quarter for the mix, a third for a key, and 40 µs a call. That benchmark cannot tell a call from what it cost in 0.2.0. The largest parts of one are TCP's
path through the kernel and a wake-up on each side. Reading all peers in one task that also runs their brief calls might save some wake-ups. It was not built,
since one slow call would then hold up every link.

No warm query of the mix waited for two waves of the store in these runs, which `bench/sizes.py` now counts. Several examples do take two, since the search needs their true vectors first.

## Admission at a billion rows

With cold caches, 128 cores refused queries while 25 were in use. That run was not repeated, so these causes are from reading the code.

- Whatever a poll took beyond its CPU time counted as a queue, waits for the disk included. A pause is now held against the thread's wait for a core, as the kernel counts it.
- One late piece makes a query late, and a query had a hundred pieces. A node's lag now counts only if two timers in a row are late.
- A coordinator's time for all its calls counted as one piece, and one cold query could make its shape heavy for many more. Each heavy call takes a thread, which made them dearer still.

At several times its peak, a cluster of three cores still refused the excess: it answered 530 q/s, against 464 before.

## Work that outlives its query

Work was cancelled only at an await. After a 504 at 0.5 s, 200 `ILIKE`s on 600,000 rows took 21.9 more CPU s within the next 8 s, and 64 facets 27.5.
Every search already asks for blocks and passes their errors on, so blocks now fail after the deadline, which each call carries. Both figures fell to 0.2.
A flag that the caller's cancellation sets would also cover a client that leaves, but a task that computes cannot be told of that.
