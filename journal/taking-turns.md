# Two warm sides that take turns

## The problem

A lost zone doubled or tripled a query's cost just as it took a third of the cores. A model's study of bb048b95 traced that on six nodes of one core. At 61% of the peak, 57% of the queries failed after a kill.

| The study's cause | Its evidence |
|---|---|
| The second owner is cold | It held no signs and no pages. A kill raised a query's disk reads from 168 to 321, and its scan from 2.5 to 3.7 ms |
| A loss starts copies when cores are scarcest | The survivors copied 2.4 GB in 20 s |
| Disks of 1.9 times the index cannot hold two copies and the columns | A query then read 843 kB of rows in place of 70 |
| Admission is blind to decoding | It saw 8.8 of 17.8 CPU ms, took the store for slow, and widened its window from 32 to 100 |
| The line is first in, first out | In an overload, under 6% of the answers came within 400 ms |
| Only a query's own node can admit it | Every refusal beside a slow node came from that node |

The study's trial of 70 lines let both owners take turns and never replaced a lost one. In three pairs, a kill's failures fell from 43, 52 and 58% to 0, 0.7 and 29%. Curing only the first cause left none in one pair, and only the second left 5%.

## How a home is divided

A query should call few nodes, and a lost zone's work should fall evenly on the rest. Disks of three times the index hold two copies, and most clusters have three zones.

| Option | Verdict |
|---|---|
| Any two owners, which take turns | A query calls every node, at 0.45 ms each |
| A group for each zone | It needs three copies |
| Two groups, each of a zone and a half | By arithmetic, a lost zone doubles the load of a sixth of the nodes, whose parts all have their other owner there |
| Two groups of whole nodes | Three nodes would be one and two, and the one would need a disk for all |
| Two *sides*, each with half of every zone. A zone's odd node is on both | Chosen. It is one more condition on a part's owners, a lost zone gives each survivor 1.5 times its load, and a query calls 17 of 32 nodes |

A node that leaves now moves 1.55 to 2.0 of its shares, where it moved 1.1 to 1.6, since another node changes half of its side.

A query draws its side at random. Its own node's side would spare it half of a remote call on four nodes, but would leave the other side cold where clients use one node. That was not measured.

## The rules

| Rule | What it gains by itself | What it replaced |
|---|---|---|
| Both owners hold the signs, and take turns | One coordinator can use 1.65 of two owners in the simulation, where 694 queries were refused (H150) | Cooling a spare copy |
| A call lists the items that a better owner has too. Such calls displace nothing | Without it, every second copy would outrank the short columns | Three kinds of detour, with their records |
| Lost nodes keep their places, also for parts that come later | Nothing moves among the survivors, during the loss or at its end | Keeping only the owners of known parts |
| A copy's rate falls as its process gets busier. One that replaces a lost owner's all but stops at 60% | The simulated loss of a zone misses its bounds without it | Three fixed rates |
| While nodes have queues, no stranger reads the store for a warm owner that has been silent for under a second | A simulated overload copied 0.25 of the index without it, and nothing with it | |
| A line that has stood serves its newest query and refuses its oldest | See the overload below | |
| A light query's pages are decoded in the node's turns, and their wait is charged to it | Not measured | A semaphore as wide as the machine |

The CPU time of decoding is still not billed. It would make the queries of a node without caches pass for heavy ones.

## Figures

The study's script ran on six nodes of one core in three zones, with 8M rows, 20,000 new rows a second, relabelling, compaction and expiry. Each phase took 15 s. The two commits ran alternately, three times each, on a machine that did nothing else.
Large caches have 4.5 times the index on disk. No checked answer was wrong.

The first runs used 480 queries a second, which turned out to be about four fifths of the peak, and so more than two zones can bear. They predate the turns for a joining node and the charge for decoding.

| Failed queries, and CPU ms a query | bb048b95 | With turns |
|---|---|---|
| Before any fault | None; 7.8 to 8.3 | None; 7.4 to 7.9 |
| A zone is killed | 38, 26 and 23%; 10.5 to 12.9 | 11%, none and none; 7.9 to 8.9 |
| It returns empty | 13, 11 and 4%; 10.1 to 12.3 | 13, 3 and 4%; 10.7 to 12.0 |
| A zone is paused | 8, 4 and 0.1% | 9%, 2% and none |
| One node is three times slower | None | None, 0.3% and none |
| A zone is killed, on the reference caches | 50, 33 and 31% | 53, 32 and 52% |
| Answers a second within 400 ms, at 1,600 offered | 2, 13 and 10 | 600, 649 and 669 |

The host took 3 to 5% of the cores in the first run with turns.

At the user's rates, on four nodes and 20M rows, turns changed little. These are three alternate runs of the reference benchmark with `--cache-scale 2`, at bb048b95 and 814a5d10, without checked answers.

| | bb048b95 | With turns |
|---|---|---|
| Failed queries | None | None |
| p99, ms | 620, 582 and 1,201 | 495, 344 and 996 |
| Median, ms | 130, 124 and 132 | 143, 123 and 163 |
| CPU ms a query | 16.2, 15.6 and 16.4 | 17.3, 15.3 and 16.3 |
| The indexers' CPU seconds | 382, 390 and 369 | 416, 396 and 421 |

A query calls half as many nodes, so its cost should have fallen by about 0.9 ms, and it did not. The second owners now load signs too, and the newer commit also has the fix of W226. Neither was measured apart, and nor was the indexers' rise.

## What failed

- **Serving the newest first, and refusing only newcomers.** The oldest queries then waited for half of their deadline. The line now refuses those.
- **Copying for a lost owner by its silence alone.** The deputy copied all of that node's parts in any order, and the busy one came after 10 s. It now copies what it is asked for.
- **No third copy at all.** Where the hosts of both owners keep stopping them, the simulated p99 rose from 198 to 241 ms. One deputy is still asked then.
- **Asking that deputy too readily.** An overload copied 0.58 of the index. Counting only two unsteady owners gave 0.36, one deputy for each part 0.27, and counting a swamped or a hedged owner as present 0.05.
- **Making every second copy in idle time.** A node that had been paused then lacked its second copies for minutes, and could not relieve a slow one. Only a replacement waits now.
- **Waiting a second for every silent owner.** With an eighth of 401 nodes cut off or paused, 54% of the queries failed in the worst 3 s. Waiting only for an owner that had shown a queue brought the overload's copies back. It now waits if that owner or the usual peer has shown one.
- **A wrong guess:** the slow seconds after a zone was dropped seemed to come from new parts that changed owners. They came from strangers that read the store for a swamped owner.

## Tests that changed

A model that wrote none of this [has checked them](checking-the-changed-tests.md).

| Test | Change and reason |
|---|---|
| The overload of `events.rs` | Its load is 0.9 of the nominal peak, where it was 0.7. With turns, one of its clusters bore the old one |
| `nodes_that_lose_two_fifths_…` | The sound router keeps its bounds. The forgetful one must now be 20 ms worse than that, since it keeps one bound too |
| The planted bug `NeverForgets` | It meets two deaths, since one no longer harms it |
| The planted bug `OverlooksOwnQueue` | No schedule is harmed by it any more, so a unit test has that rule |
| The planted bug `IgnoresDetours` | It is `IgnoresSpareCalls` for a lost owner, and `NeverHandsOver` for a rollout |
| A node that leaves | It may move 1.6 and 2.1 shares, where it was 1.1 and 1.6. That is the price of the sides |
| The p99 on small disks (H74) | Fifty streams must now pass, and the expected failure begins at a stream that still misses |
| The nodes of schedules without zones | They tell their disks' size, so that they take turns |

## What is left

- Disks under two copies still collapse after a loss (H168).
- A full node does not hand a query to a peer, and heavy queries and chores still have their own threads.
- The groups of a large cluster are as they were, and a thousand processes have not been run again.
- The simulation has the cost of taking in a copy, but not yet that of decoding pages.
- At 80% of the peak, bursts of costly queries still lift the simulated p99 over 400 ms with some seeds. Seed 9845 did so between two of these changes. Sides may make that likelier, since a costly query falls on half of the nodes, but the rate was not measured.
- Three of 1,000 simulated schedules missed a bound, each with several nodes that are ten times slower. That [was fixed later](bugs/H74-three-schedules-miss-their-bounds.md#both-owners-are-ten-times-slower-fixed).
- `serving` is no smaller yet.
