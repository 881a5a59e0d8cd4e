# Overload and fair shares

**Part of the code that this entry describes has been deleted.** [Admission on many nodes](admission-on-many-nodes.md) replaced its signal of overload, and [taking turns](taking-turns.md) the order of a standing line.

## The problem

The first design bounded the number of queries in flight. It kept a node alive at twice its peak, but one client that exported `*` on 32 connections
failed 46 to 64% of everyone's ordinary queries, and with `exact` or large facets their p99 was 1.4 s. An export counted as one query, like a
search that costs a hundredth of it. Sixty-four `IN` lists of 400,000 ids took 5.1 GB, since only their bodies were counted. And the first refusals of an
overload took a second.

| | Before | Now |
|---|---|---|
| Counts | Queries | CPU time, learned for each client and shape of request |
| Clock | Rounds of 50 ms, a patience of 1 s or 20 ms, and several more timers | None in the gate. Its driver has a probe of 10 ms, and gives up at half the deadline |
| Refuses | After a wait | On arrival |
| Long work | Took turns, first come first served | Has its own thread at a lower priority |

## Who gets the cores

| Option | Verdict |
|---|---|
| Cut long work into slices that yield | Not built. Parsing, page decoding and JSON encoding are in libraries, and every later loop would have to remember to yield |
| A second runtime of low priority | Not built. Store connections belong to the runtime that opened them, so light queries would wait for sockets that a starved thread drives |
| An executor of our own that orders tasks by client | Not built. It cannot interrupt a poll of 600 ms |
| A thread of lower priority for each piece of a heavy query, inside the node's runtime | Chosen. The kernel interrupts it at once and gives it all spare time. It is about 40 lines |

The niceness is not 19, because an indexer on the same machine would then starve exports. It was first 5 and 10. With the mix at 85% of its peak, a client with large facets then
cost it 14% of its queries, and one with long lists 8%. Each heavy query has a thread on every node, so their weights add up. Letting a lane that yields run only two queries
was tried in the model, where bulk work then got 0.85 of 1.2 spare cores and not 1.08, and was dropped. The niceness is now 10 and 13. Large bodies also wait unread for
memory, since 530 refusals a second meant reading 1.6 GB a second to no purpose.

Lanes go by cost and not by client, so a greedy client is held off even where all requests come from one address. Cost cannot be read from a request: the
same facet takes a millisecond or seconds. So it is learned, and a new shape with facets starts out heavy.

**A wrong guess:** timing light queries by the wall clock, which saves a system call for each poll. On a busy machine ordinary queries were then refused beside an
exporter (19 of 1,200). The likely cause is that they looked heavy and joined its line. With the thread's CPU clock, and a place in line for every client, none was in the next such run.

## The window

It is steered as TCP's is, by each query that ends, so it needs no rounds. `gate.rs` has a small model of four cores and a store, at twice its peak:

| Rule | Cores used of 4 | Slowest answer |
|---|---|---|
| Steps scaled by the share of late queries in the last window | 3.77 | 590 ms |
| That share over four windows, and smaller steps up while it is high | 4.00 | 328 ms |

A queue that is first come, first served makes nearly all queries late or none, so the first rule swung. Bulk work at first only paused while the light lane was congested. It then came back
with its whole window, and the light lane refused 498 queries at 70% load. Now it starts again from the smallest window.

Fairness needs no history: the client with the least cost running goes next. In the model, two greedy clients whose queries cost 2 and 16 ms got 1.46 and
1.54 cores beside a modest one that got its 1.00.

## Memory

One pool replaces separate ones for index blocks and rows, and no client can take the last of it. Under a cap at the documented bound, huge `IN` lists still aborted a node.
Resident memory was 1.1 GB in a like run, but the cap counts address space, and that was 3.1 GB. Each list mapped 200 MB of stack for a tree that is flat, and built a vector of 170 MB in an
arena that nothing else reuses. Keeping long runs of values out of the parser's tree was not enough, since the tokens alone took 92 MB. A long filter is now also tokenized in pieces.

## Overload that turned cold

The first run at twice the peak answered 339 queries a second of a peak of 1,100, with 63 store reads a query in place of 4. The likely cause is that queues of several hundred milliseconds
made owners look silent, so that their calls went to cold nodes. The window of a quiet node was halved, a lack of memory now narrows it, and
[routing](serving.md) no longer replaces a busy owner by a cold node.

## Very wide rows

The default `select` on 1,000 columns takes about 60 to 90 CPU ms warm, and over 500 while the node is still copying those columns. That is 6 µs for each of 10,000 cells: a look-up, a read
from the disk cache and 2 KiB to decompress. Ranking the candidates first, so that only the hits' fields are fetched, took 59 and 82 ms against 74 and 87, and added a wave. It was taken out again.
A cache that keeps such columns by row would avoid the cost, and has not been built.

## The first design

Its measurements still explain the signal: time spent in queues, as the replies report it.

### What to shed by

A query spends about 110 of its 115 ms waiting for the store, so a fixed bound on queries in flight is either
too low for a slow store or too high for full cores. A node instead measures how late a sleeping task wakes,
and cuts its bound while that delay stands.

| Signal | What happened |
|---|---|
| The least of four probes is over 5 ms | Shed at about 60% of four real cores. Bursts of 429s ended BM25 trials at 1,300 q/s on nodes that could answer 2,300. |
| The least of six is over 12 ms, and peers report theirs | At 1.4 times the peak, 32 to 79% of the peak was answered. At 2,400 q/s of the mix on 8 cores: 546 q/s answered at 14.6 CPU ms each, and the slowest failures took 5 s. |
| Most delays of a round are over 25 ms, three rounds running | The same run: 1,029 q/s answered at 7.7 CPU ms each, which fills the cores, and 99% of failures within 50 ms. |

The probe alone was the wrong guess. Queries waited for seconds in sockets and in the runtime's queues while one
probe in six still woke on time. And a peer that was silent for 200 ms counted as down, so its work went to a
colder owner as well. Now every reply says how long its answer took, and the rest of the round trip is the
delay. A peer whose queue stands is not replaced for being silent.

Cuts are felt only once the queue has drained, so repeated ones would overshoot. They stop at the present rate
of answers times the time that a query may take.

That time was first 200 ms, with three rounds. A paused node then made the others refuse 2 to 4% of their queries: the
stall lowered the rate of answers just as its backlog arrived. The rate is now the best recent one, and a queue must stand for
five rounds. One run each at 1M rows, on a busy machine, with 800 q/s on 8 cores for the pause and 1,600 on 4 for overload:

| Rounds, time | Refused by the others during a pause | Overload: answered, CPU ms each, median of all queries |
|---|---|---|
| 3, 200 ms | 122 | 1,005 q/s, 3.9, 257 ms |
| 5, 330 ms | 0; p99 409 and 439 ms | 967 q/s, 4.1, 527 ms |
| 5, 260 ms | 24 | 841 q/s, 4.7, 562 ms |

The cores were full in all three, and the last ran beside a build. With the last, a killed node cost the others no query, at
a p99 of 134 and 198 ms. It is the present setting, chosen between the other two before it was run. The runs are too noisy
to rank it, and it has not been run at 10M rows or on a quiet machine.

### Bursts

A paused node wakes to 5 s of queries. With a bound of 2,048 it admitted them all, and they filled its peers' cores: their median
in that second was about 300 ms. A bound that only refuses cannot be low, since any burst would meet it, and cannot fall fast,
since any pause would lower it. So queries now wait for a place, for up to 1 s, and the bound rests at three times the queries
in flight and falls after two rounds of 50 ms. One run each, at 10M rows on five quiet cores:

| | Peak within 400 ms | Answered at twice that | Median of all queries as the node woke |
|---|---|---|---|
| Refuse at the bound | 1,833 q/s | 1,798 q/s | 314 ms |
| Wait, then refuse | 2,235 q/s | 1,951 q/s | 137 ms |

The peaks were found in steps of 40%, on different machines, so they do not show a gain. The price is that the first refusals of an
overload take a second. After those, half took under 40 ms.

Owners never shed a query that is under way, since its other owners' work would be lost.

### Hot nodes

The first design was this one. Now that [a cold node declines](placement.md), hot nodes share with the next node of the route
whatever the disks hold, and that node copies the segment. With three of six nodes left one core between them, 19% of 800 queries
a second were shed, against 25% without extra owners (one run each, on a busy machine). Such nodes still coordinate queries and
fetch rows, which no other owner takes from them.

Every ranked query asks every segment, so load follows nodes more than segments: a node is hot when it owns
too much, or has too little processor. The second owners of its segments then take half of their queries.
That is done only where the disks hold both copies. A cold owner reads tens of megabytes for one query, which
would turn a slow node into a collapse (see [cold-start.md](cold-start.md)). A third owner was not built: it
would be cold for the same reason.

`bench/failure.py --fault starve` leaves one of three nodes a single core, 5 s into 15 s of 700 q/s on 1M
rows. One run each, on a machine busy with builds:

| Disks | p50 | Slowest | Shed |
|---|---|---|---|
| Too small for both copies, so no relief | 302 ms | 1,773 ms | 0 |
| Twice as large | 121 ms | not recorded | 1.4% |

Both ran with the second signal above, which missed the starved node's queue in the first row.

### Relief that made overload worse

Peaks often did not hold when repeated, and one run answered 70% of its peak. After any overload a query cost a quarter more CPU or worse,
for about 30 s, and missed the memory cache 45 times instead of 14. A trace of the rounds showed why. A node times its own queue by how late
a timer wakes, and that stayed prompt while both peers' round trips were late. So each node took both peers for hot, and their segments for itself.

| Option | Verdict |
|---|---|
| No relief | Answered 2,373 and 2,625 q/s of 4,400, against 2,096 and 2,010. But it is what a starved node needs |
| Each reply reports how busy its node is | Not built. It changes the calls, and needs a threshold of its own |
| A congested node is hot only if another peer was prompt for as long | Chosen. A cluster of two has no relief |

The same change starts shedding as soon as the line is twice the bound while a node is congested. Alternately, on 8 quiet cores at 10M rows:

| Three runs each | 576443a | c2eeebd |
|---|---|---|
| Peak, q/s | 1,578, 1,671, 1,314 | 1,943, 1,975, 1,849 |
| p99 when that is repeated, ms | 610, 491, 396 | 192, 163, 191 |
| Answered at twice the peak, q/s | 1,652, 1,782, 1,373 | 2,019, 2,038, 1,943 |
| p99 of a refusal, ms | 1,040, 1,044, 1,041 | 1,011, 1,018, 1,025 |
| One node paused: the others' p99, ms | 217, 211, 239 | 249, 253, 218 |
| Queries that the paused node refused on waking | 0, 0, 191 | 0, 401, 84 |
| One node starved: its p99, ms | 961, 295, 445 refused | 338, 182, 386 |

Shedding sooner took a refusal's p99 from 1,037 to 93 ms in one run on a busy machine, but not here, where over 1% still waited their second.

## Measured with the window of estimated cost

`bench/overload.py target/release/lakepin --cores 24-31` runs three nodes on 8 cores of an AMD EPYC VM, with 10M rows and the reference caches.
Each node's address space is capped at the [documented bound](../docs/operations.md#memory). The reference mix runs at 800 q/s, which is 85% of the peak
of 936 q/s on those cores. Each row is one run of 7 s. They were measured with the heavy lane at niceness 5, and with large
bodies refused at once. Both were changed because of the misses below, which have not been measured again.

| Beside the mix | The mix's p99 | Its queries that failed | Greedy answers in 10 s | Peak memory of a node | Target |
|---|---|---|---|---|---|
| Nothing | 158 ms | 0 | | 611 MiB | |
| 5% of store reads stall for 1 to 2 s | 309 ms | 0 | | 609 MiB | Under 500 ms: met |
| 10% of store reads get SlowDown | 430 ms | 0 | | 617 MiB | |
| Exports, on 256 connections | 237 ms | 0 | 82 | 1,395 MiB | 250 ms and none fails: met |
| `exact`, the same | 266 ms | 0 | 3 | 1,042 MiB | **Missed** |
| Large facets, the same | | 14% | 495 | 850 MiB | **Missed** |
| `IN` lists of 400,000 ids, the same | | 8% | 67 | 1,748 MiB | **Missed** |

In 4 s at twice the peak, 1,198 q/s were answered, some of them from the line after the load had ended, and refusals had a p99 of 53 ms. The targets are 90% of the peak and 100 ms.

No node aborted.

## In detail, as of commit 6fa6e016

### The limits on memory

Give a query node **`--cache-memory`, plus about 11 bytes for each row that it owns, plus 3 GiB**. Ordinary load uses a tenth of the
3 GiB. Limits enforce 2.5 GiB of it with one table, and the rest is an allowance for each query's working sets and the allocator. Freed pages that the allocator keeps add about 256 MiB to the peak at most.
A container, `ulimit -d` or `ulimit -v` may enforce that bound. The last two count addresses, so a process that starts under either unmaps the memory that it gives back.

A node mounts headers ahead of time only up to `--cache-memory`, or 1 GiB if that is more. One that has lost all its peers refuses queries rather than go beyond that.

A node that owns a stripe of [the directory of cells](directory-of-cells.md#serving) also holds its entries and marks. At a billion frames of 256 dimensions,
each of the six stripes takes about 1 GB, and twice that while its largest level is replaced. Rows without near-duplicates, such as texts, take 45 bytes each on at least two nodes.

For a table of very many data files, add about 630 bytes for each file of the segments that the node owns, and their page maps. Those take at most as much as
`--cache-memory`, or 256 MiB if that is more.

| In flight | Limit | Past it |
|---|---|---|
| Index blocks from the store, lists of the rows within a distance, what `mine` holds, parsed filters over 64 KiB, the lines of a batch that wait for its reader, and any of these over 512 KiB: facets and counted groups, sort keys, replies between nodes, and rows. Until the answer has been sent, rows count three times, and more if their JSON outgrows that | 1.5 GiB together | 429, but a filter or a batch waits |
| Parquet pages from the store | 256 MiB for light queries, and 128 MiB each for the [heavy and bulk lanes](../docs/load.md#lanes) | Waits |
| Request bodies over 64 KiB | 256 MiB | 429 |
| Writes to the disk cache, and copies on their way to it | 64 MiB, and 240 MiB a table, of which 160 are for segments that queries are missing | Drops or waits |

Of the first and the third, one client may hold three times what is still free, in all lanes together. It thus gets at most three quarters, and never the last byte. Its heavy and bulk queries leave 25 MiB of that to its light ones.

The highest peak of resident memory among three nodes on 8 cores, at 10M rows:

| Load | `--cache-memory` | Peak |
|---|---|---|
| The reference mix at 800 q/s | 325 MB | 522 MB |
| The same at 600 q/s, with 200,000 new rows a second | 325 MB | 618 MB |
| [Every feature](feature-speed.md), one query at a time | 325 MB | 793 MB |
| Every feature, from 256 clients without a pause | 325 MB | 1,383 MB |
| The same, on long texts that the disk cannot hold | 113 MB | 1,999 MB |
| The same, with no caches | 0 | 2,213 MB |

`bench/features.py target/release/lakepin --queries 0 --crowd 256` sends that crowd, which also asks for exact searches and for
10,000 vectors at a time.
