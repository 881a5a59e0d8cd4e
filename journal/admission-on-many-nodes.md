# Admission when every query visits every node

## The problem

On 32 machines of 4 cores, at 800 queries and 200,000 new rows a second, 23% of the queries were refused while 46 of 128 cores were in use
([the runs](directory-of-cells.md#ingest)). The gate took a query for late if any one of its calls had waited 25 ms, and came to rest with two in five late. That suits
three nodes. A query that makes 60 calls to 32 nodes nearly always finds one that is stalling just then, and admitting less cures no stall. So every window fell to its floor.

The simulation could not show this: its queries had one round of equal calls, and its nodes one core that never stalled. It now has a second workload, with the directory's
round, one or two scans on most nodes, 0.2 ms a call, costs of which one in a hundred is six times the mean, and four cores. Two new troubles stop all of a node's cores:
a host that takes a quarter of the time in stops of some 15 ms, and chores of some 100 ms every 3 s. Those sizes are guesses, since the real stalls were not traced.

| 32 nodes, 800 q/s of 58 CPU ms, 20 s | Refused before | p99 before, ms | Refused now | p99 now |
|---|---|---|---|---|
| No trouble | 0 | 152 | 0 | 152 |
| One node is ten times as slow | 0 | 231 and 256 | 0 | 247 and 241 |
| Hosts steal from eight nodes | 1.3 and 1.5% | 1,038 and 1,119 | 0 | 261 and 257 |
| Chores on all | 6.7 and 2.8% | 1,401 and 1,266 | 0 | 305 and 344 |
| Both | 39% and 39% | 1,805 and 1,823 | 0 | 368 and 391 |
| All three | 44% and 45% | 1,916 and 1,910 | 0 | 470 and 490 |
| 2,000 q/s and no trouble | 16 and 17% | 1,188 and 1,245 | 4.7 and 3.9% | 649 and 653 |

Each cell has two seeds. The right half is from before the changes in the last four rows below. So the guess that one slow node throttles all was wrong: routing
avoids a node that stays slow. It cannot avoid stalls that come and go, and those did the harm.

## What to steer by

| Signal | Verdict |
|---|---|
| The longest wait of any call | The old one |
| Only the coordinator's own queue | Not built. An owner that routing cannot relieve would queue without bound, while the others went on admitting |
| Each node publishes a level below which it sheds, and coordinators obey the highest | Not built. One node would again speak for all, and it needs a controller on every node |
| The median call's wait | Not built. It never sees a bottleneck on a minority of the nodes |
| The mean call's wait, or the coordinator's own if that is longer | Chosen. One stalled node of 32 hardly shows. One that nothing relieves shows once its queue is 32 times the target, long after routing has tried cold nodes |

The signal is a time and no longer a verdict, so the window needs no share of late queries. A query that waited too long takes that part of its own duration off the window.

## Without a guess at cost

The window counted the CPU time that a query's shape had taken before. It now counts queries, and a client's turn follows from what its last queries were charged.
In the small model, greedy clients with queries of 2 and 16 ms still split what a modest one leaves within 1.25 to 1.75 cores each.

The shape still picks the lane, and that could not be removed. Only the kernel can interrupt a long computation, and a thread cannot get its priority back, so the choice must precede the work.
Demoting a query while it runs was considered: 256 connections would then have 256 threads running before the first was found out.
Facets are now always heavy. They had been learnt as light whenever no piece took 20 ms, and then took half of the light lane from the other client.

## What failed

| Try | Result |
|---|---|
| Cutting the window to the number that run, when congested | It was rounded down, so each late query cut a whole place. One core of four was used at twice the peak |
| Growth by the square of the room under the target | Bulk work overshot, and light queries were refused. The fourth power cured that, but alone it failed 4 queries on a slow network at 80% load, so growth is also at least the mirror of the cut |
| Bulk work falls to its floor when the light lane is congested | It got 0.76 of 1.2 spare cores. Halving got 0.87, with 116 light refusals. Steering by the light lane's queue got 1.12, with none |
| A resting window of 32 queries a core, whatever they cost | In 10 of 600 schedules a node held 2,000 to 3,800 calls after a sudden overload. Bounded by 250 ms of measured CPU time a core, those held 100 to 640 |
| A floor of two queries | On a machine with five times as many busy threads as cores, three nodes answered 29 q/s. The floor is now 25 ms of measured CPU time a core, which cannot itself cause a queue of 25 ms |

## The tail

Each round waits for its slowest node. Sending a search call to its second owner early was tried in the simulation, within the budget for extra calls, with checks every 10 ms.

| Hedged after | No trouble | Steal | Chores | All three |
|---|---|---|---|---|
| 500 ms, as it is | 152 | 257 | 337 | 454 |
| 40 ms | 152 | 255 | 321 | 430 |
| 20 ms | 152 | 245 | 353 | 420 |
| 10 ms | 152 | 246 | 337 | 408 |

These are p99s in ms, of one seed. The gain is a tenth at most, and the model flatters it, since a real second owner has no signs in memory. It would also cost every round a timer. It was not kept.

The chores themselves are worth more: 152 ms without them, and 337 with. Opening a stripe, loading signs and copying ran on the async threads, where a call behind them waits. They now run on the
heavy lane's threads, unless queries are missing what they fetch. That change was not measured by itself.

## In detail, as of commit 6fa6e016

### Admission

Each query runs in one of three *lanes*: light, heavy or bulk. Its lane and its client decide its priority on every node. Each lane has a *window*, which is the number of queries that
may run at once. The window narrows when calls wait too long for a core on average, and widens otherwise.

Queries beyond the window wait on their coordinator, and the client that uses the least CPU time goes first. If the waiting line is full and a client already has its share of it,
that client's next query is refused on arrival. Heavy and bulk work runs on threads of lower priority, and
a query's memory is charged to its client. [Sharing a cluster](../docs/load.md) has the rules.

When light searches fill a node's cores, the call of the query that came first goes first. So a query waits for a backlog once, and not in each of its rounds.
A node has one more async thread than it runs such searches, which reads the calls that come meanwhile.

### Lanes

Each query runs in one of three lanes, on every node that it reaches. A lane gets the capacity that the lanes above it leave.

| Lane | Queries | Runs on |
|---|---|---|
| Light | All others | The node's async threads |
| Heavy | `exact`, facets, aggregates, a `limit` over 1,000, the nearest of over four examples, or over 64 KiB of filters and words. Also a query whose shape usually keeps one core busy for over 20 ms in one call | Threads of its own, at niceness 10 |
| Bulk | `"priority": "bulk"`, which exports and batches set, and `mine`. Also counts, facets, aggregates and later pages within `max_distance` | Threads of its own, at niceness 13 |

A query's shape is its client, its table and its request without the values. The shape decides only the lane.
Only Linux gives threads a niceness. Each of those two lanes has up to 48 threads beside one for each core, and work that waits holds none.

### Waiting and refusals

Each lane has a window, which is the number of queries that may run at once. Every reply between nodes says how long its call waited for a
core, beyond the time that it worked. Time on the network or waiting for a disk does not count. A query's *queue* is the mean of its calls' waits, or
its coordinator's own wait if that is longer ([H120](bugs/H120-simulated-events-miss-their-bounds.md) has since limited what its node's searches add to that). A queue of over 25 ms narrows the window, and a shorter one widens it. So a few nodes that stall or
are slow refuse nothing: [routing](serving.md#routing) moves their work, and admission acts only if it cannot.

Queries beyond the window wait in line on the node that received them. The client that takes the least CPU time goes first, as counted by
what its last queries took. The heavy and bulk lanes narrow their windows before the light lane has to. If their queries take over 250 ms of CPU each, they start hardly any while the light lane finds the cores full.

| A query gets 429 `overloaded` | When |
|---|---|
| At once | The cores are full, the line holds a whole window and at least 16 light or 64 heavy queries, and the client has its share of it. Bulk queries are exempt |
| At once | The line holds 2,048 queries, for whatever reason, and the client has its share of it |
| After waiting | It has spent half of its deadline in line |
| Before it is read | Its body is over 64 KiB, and has waited 2.5 s for memory |
| While it runs | It needs more [memory](../docs/operations.md#memory) than its client may hold |

A node never refuses a peer's call for lack of CPU time, since the work of the query's other nodes would be lost.
