# Serving: one model for routing, and one plan for residency

**Part of the code that this entry describes has been deleted.** [Taking turns](taking-turns.md) replaced its choice between the owners, its cold second copies and its fixed rates of copying.

## The problem

Routing and cache planning had grown by one patch for each collapse ([real machines](real-machines.md), [placement](placement.md),
[the stampede](stampede.md), [overload](overload.md)). A peer could be suspect, congested, hot, cold or behind, three functions called each
other to combine those, and only tests on the wall clock covered how they met. New faults kept appearing between the patches:

- A node that the store refused stayed ready and took calls. The other nodes' p99 went to 4 s, where killing it cost nothing.
- A cold node on 200,000 files grew to 9.9 GB under a commit every 2 s, since each version began a warm-up that nothing cancelled.
- Twelve cold nodes opened 4,000 store connections each. Headers were never unmounted.
- Each version took time for every file, and for every segment on every node: 13.8 CPU s a commit at 500,000 files.

## Old and new

| | Before | Now |
|---|---|---|
| Whom to ask | The first node of the route that is in none of five states | The least expected delay. Silence, cold and a lost store are delays too |
| Slow nodes | Hot for 30 s after eight late rounds, if another peer was prompt | The same comparison, with a margin |
| Extra calls | Hedges 20 a second, retries unbounded, stand-ins only up to 16 nodes | One budget |
| Warm-up | A task for each version and view of the members, and another after each miss | One task a node, which cancels what its plan lacks |
| Files | Planned one by one | Planned by list |
| Placement | Ranks all nodes for each segment of each version | Keeps each segment's ranking while the members stay |
| Tested by | Real processes | Those, and a simulation of the same code |

Lines are code without comments or tests. Timers are the places that sleep or time out.

| | Lines | Constants | Of those, durations | Timers |
|---|---|---|---|---|
| Routing before: scatter, relief and the peers' queues | 347 | 8 | 6 | 4 |
| Routing now: the policy, and what carries it out | 463 and 106 | 13 | 7 | 1 |
| The probe of the store, which is new | 89 | 4 | 3 | 4 |
| Residency before | 498 | 16 | 7 | 5 |
| Residency now: the policy, and what carries it out | 213 and 1,007 | 21 | 11 | 3 |
| Placement before | 216 | 4 | 0 | 0 |
| Placement now | 273 | 9 | 0 | 0 |

So the new code is longer, and has more constants and about as many timers. What it gained is that the decisions are in one place each and free of I/O, and that it does
three things that the old did not do at all: notice a lost store, bound and cancel its work, and unmount. Admission is not counted here.

## One of four nodes in trouble

`bench/failure.py --rows 3000000 --cores 8-23 --node-threads 4 --max-segment-rows 200000 --warm-up 5 --seconds 15`, at 800 queries and 1,000 new
rows a second with the reference caches. The fault lasts 5 s. These are the other three nodes in three alternating runs on a quiet machine.

| Fault | 0ae1fbb | cf4039e |
|---|---|---|
| Killed | Not run | p99 138 to 209 ms |
| Paused | Not run | 215 to 317 ms |
| Slowed tenfold | 436, 418 and 0 queries refused. p99 550 ms or more | 179 to 270 ms |
| Refused by the store | 368 to 4,020 ms, and the node stays ready | 244 to 296 ms. Not ready after 1.1 s, and ready 1 s after the end |

No query failed on those nodes at cf4039e.

## What was tried

The p99 figures are the simulation's, for one of four nodes slowed tenfold at half of the peak, over four seeds.

| How much quicker a later node must be | A reply's weight, up and down | p99, ms |
|---|---|---|
| 10 to 80 ms, drawn for each item | 1/4, 1/4 | 382 to 463 |
| 10 to 80 ms, drawn for each round | 1/4, 1/4 | 402 to 512 |
| 10 to 40 ms, for each round | 1/4, 1/4 | 253 to 427 |
| The same | 1/10, 1/10 | 404 to 621 |
| The same | 1/2, 1/10 | 209 to 303 |
| 5 to 25 ms, for each round | 1/2, 1/10 | 189 to 295 |

The choice is 10 to 30 ms with the last weights. The first line was the wrong guess. It shares the load more evenly, but the slow node keeps a queue as
long as the margin and nearly every query has a call in it. On real processes the gate then refused queries.

- **Remembering only the calls that a node took as a stand-in** saved a lock on most calls. But when a commit moved a segment, its former first owner had no
  record of using it, and on a full disk dropped it before the new owner had a copy. The simulation showed this with no fault at all in sight.
- **A flat 250 ms for a cold node** passed the simulation and collapsed on real processes at twice the peak, with 60 to 80 store requests a query. The likely
  causes: a node's calls to itself skip most queues, busy peers seem silent, and a cold call costs many warm ones. Now no node is expected to beat the quickest
  peers, a silent node that had a queue yields only to a warm one, and a cold node's queue counts eightfold. Real processes then made 4.6 store requests a query. With those effects modelled, the simulation
  still showed only a dip, from 0.92 to 0.83 of the peak in one case. Its single cores keep queues shorter than real nodes do.
- **Five seconds of rest after any job** kept segments cold for too long after the store came back. A failed job now rests for one.
- **Fetching ahead for all of 500,000 tiny files** was bounded, but took 0.2 cores for many minutes. Only the newest 2,000 small files are fetched now.

## The simulation

It catches seven planted bugs, each on a schedule that passes without it. Four are the collapses on real machines: coordinators that all stand in, cold
nodes that take every call, copies that evict planned segments, and a placement that reshuffles. The bugs are planted in how the simulation wires the policies
together, and not in their code. Two more were planted and not caught, so they were dropped: a node that hides its lost store, which the retries cover, and
a stand-in that never copies.

It runs the policies, but not the query crate's code that carries them out, and its plans hold segments only. A first bound on failures during any fault of
up to a quarter of the nodes did not hold, since both owners of a segment can be struck, or its second copy can lack room. It now applies to one node's faults with disks
that hold two copies.

At 939eb25, 9,987 of 10,000 schedules passed, and none collapsed for good. All kept to the bounds on memory and on bytes read.

| Missed | Seeds | Worst |
|---|---|---|
| Back within 10 s | 899, 1999, 5786, 7999 | 5 failed queries in the 3 s that are judged, and a p99 of 540 ms |
| At most 19 nodes read one segment | 1799, 3599, 6199, 7399, 7793, 8099, 9199, 9496, 9997 | 74 nodes of 1,000 |

They were traced later, by logging who read the worst segment and why. Of the 10,000, only these 13 and the 100 largest were run again.

| Seeds | Cause | Now |
|---|---|---|
| 3599, 7399, 7793, 9496, 9997 | A whole route had failed, and each coordinator stood in by itself | They pass. All go on down the same ranking |
| 1799, 6199, 8099, 9199 | Each node that is cut off owns all segments in its own view, and copies the newest. It goes on for a second after the cut has healed, which the bound does not excuse | They still fail, with 26 to 38 readers |
| 1999, 5786, 7999 | Not traced | They passed before that change, for a reason that is not known |
| 899 | Not traced. One second, 11 s after the faults, has one failure and a p99 of 557 ms | It still fails |

## Ten thousand schedules again

The schedules are now harder: 1,000 have 100 nodes or more, a quarter have [the directory's rounds](admission-on-many-nodes.md), and the bound on failures again covers faults of up to a quarter
of the nodes, with any disks. They led to two fixes in the policies.

| Seeds | Cause | Fix |
|---|---|---|
| 1799, 8099, 9199 and 549 | A node that is cut off copied the newest segment, as did every other | For 10 s after it has lost most of its peers, a node fetches only what its queries miss. The first three went from 26 or more readers to 8 or 9 |
| 3611, 3760, 4285, 4613 | A cold owner had no memory for more reads. Its refusals were quick, so it seemed idle and was asked again | Such a refusal counts as a delay. Failures in the worst 3 s fell from 55 to 74% to 1 to 11% |

Letting a refused call go on to another cold node did as well in three of those, but read more. Hedging for free when a node is silent helped one schedule and hurt another. Neither was kept.
Seed 320 found a fault in the simulation itself, which gave a paused coordinator the replies of its last round.

Then 9,993 of 10,000 passed, and 997 of the 1,000 large ones. None collapsed, and no query failed after recovery. The window's floor was raised after that run, which at the simulation's costs moves it by less than one query.

| Seeds | Miss | Cause |
|---|---|---|
| 1987, 3678, 4761 | 55 to 64% failed in the worst 3 s | Two or three nodes are away, and the disks do not hold second copies. In 4761, both owners of a segment are gone, and queries wait for the budget that stand-ins' reads share. The others were not traced |
| 629, 1188, 5779 | A p99 of 413, 606 and 430 ms after recovery | Not traced. Seed 5779 has seconds of over 300 ms before any fault |
| 9009 | 24 nodes read one segment | Not traced. Two groups of 17 nodes are cut off |

[H16](bugs/H16-simulated-schedules-fail.md) tells what became of these.

## Very many files

One run each of a development build, on a busy machine. The files have four rows each.

| `bench/large_lake.py files --snapshots 100 --seconds 20 --rate 1 --single-commits 8` | 2,000 files | 500,000 |
|---|---|---|
| A node's CPU for one append, with the 3 s around it | 34 ms | 43 ms |
| An empty node is ready and answers | 11.3 s | 10.7 s |

In `bench/node_memory.py --seconds 100`, a cold node on 200,000 files stayed at 147 MB under a commit every 2 s. Eleven more were ready after 11 s, and the first
then had 132 MB. No node passed 197 MB or 256 open files.

## What is left

- The memory of unmounted page maps is reused but hardly returned, probably because those that stay lie among them. Before small files were left out, a node with 100,000 mounted went from 295 to 289 MB
  when five others joined it.
- A plan does not know when the file system has less room than `--cache-disk`.

## In detail, as of commit 6fa6e016

### Routing

A coordinator asks the node on the route that it expects to answer soonest. It estimates each node's delay from that node's replies of the last few seconds.

| What it knows of a node | Expected delay |
|---|---|
| How long its recent calls there spent in queues and on the network | That time, and at least that of the quickest peers |
| Over the last 10 s, its host, link or disk have held up calls for longer than other nodes' have | Eight times the difference of the means, up to 80 ms, if that is more |
| The node had no memory for a call | As if that call had waited 250 ms |
| The node has declined a call because it is *cold*: it lacks a copy of the segment, or the file's page map | For that item, 250 ms plus eight times the node's queueing time. The 250 ms count double if its disk has no room for the segment |
| The node has been silent for 125 ms, refuses connections, or has declined because it cannot read the store | 2 s. But a silent node that had a queue may only be busy, and gets at least 250 ms for as long again |

A node further along the route has less of the item in memory. It is therefore chosen only if it would be 10 to 30 ms quicker even if its queueing
time doubled. So work moves away from a slow node, but does not move when all nodes are equally busy. Former owners answer until the new owners have their copies,
but are never made to read the store, since each node remembers different ones.
If a node has declined a call because it is cold and is still the best choice, the coordinator sends the call again and requires an answer. That node then reads the store and copies the segment.
If such calls take over 500 ms, every cold node counts as that much slower for some seconds, and a later one on the route as slower still. So a slow store gets fewer readers.
When every node on a segment's route has failed, coordinators try further nodes in the order of the hashing, so they all pick the same one.
A coordinator reads the store itself only after the first 16 nodes have failed.

A call that fails goes to the next best node. A call that is overdue is hedged: it is also sent to a node that is expected to answer sooner. A call is overdue when its node's
expected delay reaches 250 ms, or when it is a light call and has taken 500 ms. These extra calls share one budget with cold reads by nodes
that are not owners. The budget is a fifth of the coordinator's ordinary calls, plus 10 a second, and a cold read counts as eight calls. A node that is *away* does no work: it cannot be reached,
has lost the store, or is silent without having had a queue. A call in its place is not charged, and neither is a cold read for which all earlier nodes on the route are away.

When a node's read of the store fails or hangs, it probes the store. If the probe fails too while a peer's succeeds, the node declines calls and
is not ready. If no node can read the store, all stay ready and answer what they can.

### Residency

*Residency* is the choice of what a node keeps in memory and on disk. One task on each node lists the objects that the node needs, divides the disk and the memory among them,
and fetches those that are missing. It makes a new plan for each version, when the cluster's membership has settled, when a query finds the node cold, and every 2 s.

Downloads that the new plan does not include are cancelled. To *mount* an object is to load its header into memory, and a header
that is neither planned nor used is unmounted within 24 s. For 10 s after a node has lost most of its peers, it fetches only what its queries miss. Copies and large mounts run on threads of low priority, unless queries already need them.

A copy comes from a node on the route that has one, and otherwise from the store. A second owner waits for the first one's copy, unless a query or a new version is waiting.
Copies that nothing waits for yield to queries. They move 64 MB a second for each of the node's cores, and a serving node's second copies a quarter of that. A joining node goes twice as fast, unless over a third of the nodes are joining. Their reads of the store start at 16 a second and speed up,
and they rest and slow down whenever the store throttles the node. While the cluster starts as a whole, only throttling slows them.

While a node copies something that its queries miss, they may read as many bytes of the index from the store as those copies do. While the cluster starts as a whole, they may read a sixteenth as many.
So cold queries cannot starve the copies that end them, however slow the store is.

Disk space is given out in this order. A node "owns first" the items for which it is the first of the two owners.

1. The narrow columns of the files of the segments that the node owns first, up to a quarter of the disk. They come after the next item if two thirds of that fit. Where they do not fit, long texts are left out.
2. The segments that it owns first, if it has them or they are waited for, and then any others that it is being asked about. A second owner starts such a copy only once the calls have lasted about as long as the copy takes, since the first owner may just have paused.
   Of those others, the most asked about go first, and one that the node has counts double.
3. The segments that are moving to it, the merged segments that it is about to own first, its part of a replica, further copies of stripes, the segments that it owns second, and the merged ones that it is about to own second.
4. The narrow columns of the files of the segments that it owns second, and then the segments that it used to own.

Where only some segments of one kind fit, those that the node was asked about in the last ten minutes go first, whatever their table, and then those that it already has.

| Tier | Holds | Bound |
|---|---|---|
| Mounted | What locates a segment's bytes: centroids, dictionary indexes and masks | With the next two, as much as `--cache-memory` and at least 1 GiB ahead of time. Others are mounted when a query needs them |
| | The trees, entries and marks of the stripes that the node owns | Grows with the table |
| | Every run's outline. For the runs that the node owns, their lists of terms and values, and their segments' row maps and masks | Grows with the table |
| | Page maps, those of the newest files first. Others are mounted when a query needs them | As much as `--cache-memory`, and at least 256 MiB |
| Memory | The signs (1-bit codes) of the segments that the node owns first, loaded ahead of time | 60% of `--cache-memory` |
| | Postings, the signs of other cells, and hot vectors | The rest of `--cache-memory` |
| Disk | Segments, runs, shards of the directory of cells, and narrow columns | `--cache-disk` |

The disk cache is one file, filled in pages of 4 KiB. Segments in the plan are never evicted from it, and everything else is evicted by the CLOCK algorithm.
A query reads data that is in the kernel's page cache directly. Its other disk reads are batched and carried out by dedicated threads, with io_uring where that is
allowed. A slow disk therefore delays only the queries that need it, and those still end at their deadline. If a read makes no progress for a second, the node reads the store instead until that read ends.

A node preloads the segments that it owns first into the page cache, and drops large segments that it owns second from there. If the disk refuses a write, the cache shrinks to its
present size, and the plan shrinks to fit. The node retries that write every 10 s.

### The serving simulation

`crates/serving/tests/simulation` runs the real admission, placement, routing and residency of 3 to 1,000 nodes on a virtual clock, at 80% of
their peak load and under commits. Nodes die and restart empty, pause, slow down tenfold, lose the store or their peers, get a slower network, or lose half of their
disks, and hosts or chores stall them. A tenth of the schedules have 100 nodes or more. A quarter have the rounds of the directory of cells, with a cost for each call
and a few very costly queries. The network, the cores, the disks, the store and membership are models, and a node's share of the index is 800 MiB.

A schedule passes if no query fails and the p99 is under 400 ms from 10 s after its last fault, and if the calls that a node holds, its copies
under way and the reads of the store stay within the bounds in `judge.rs`. While faults strike at most a quarter of the nodes, the others must answer half of their queries.
Another test plants seven bugs, and each must break a bound. About [one schedule in 5,000 misses the bound on the p99](bugs/H16-simulated-schedules-fail.md), so the long run may fail.

Further schedules, in `events.rs`, run nodes in three zones at half of their peak. A zone is lost, also beside a slow store, all nodes are replaced in turn, they are doubled and halved, all restart on a slow store, or the load calls for replicas.

| Command | Runs |
|---|---|
| `cargo test -p lakepin-serving` | 100 schedules |
| `SCHEDULES=10000 cargo test --release -p lakepin-serving memory -- --nocapture` | That many, and prints the worst figures |
| `SEED=7 cargo test -p lakepin-serving memory -- --nocapture` | One again, and prints each second of it |
