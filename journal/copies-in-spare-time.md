# Copies in spare time, and merges that arrive warm

## The problem

On [a billion rows](billion-in-a-fleets-order.md), bursts made the p99 ([H621](bugs/H621-bursts-on-a-billion-rows.md)), and 7% of the queries failed while an empty zone refilled ([H371](bugs/H371-empty-nodes-slow-queries.md)).
That entry blamed the bursts on nodes that copied merged segments from the store. **That was wrong.** Each node's metrics for every second show no waits during those copies.

| Second | Segments | One merged segment of 330 MB | Its first owner's searches that waited, a second | Their wait, ms |
|---|---|---|---|---|
| 399 to 403 | 579 to 587 | The first owner reads the store, at up to 108 MB a second | About 20 | 0 |
| 404 | 587 | The other two owners have yet to begin | 27 | 0 |
| 405 | 580 | It is served, and uncovered segments rise from 9 to 18. The other owners decline | 927 | 31 |
| 406 to 409 | 580 to 582 | The first owner sends up to 154 MB a second | 2,066 to 2,551 | 61 to 254 |
| 410 | 584 | A second owner has it | 426 | 567 |

The bursts at 135, 339 and 436 s look the same. The segment's notice allowed for one copy at 100 MB a second, but the other owners begin when the first has ended. And the directories were to cover it meanwhile, but took longer.
So every query in the cluster called one node, which was also sending two copies. The metrics count the uncovered segments and do not name them, so that half is inferred from the calls.

The burst at 495 s followed a merge of levels in the directory of cells, of 278 MB a stripe. Its first owners sent up to 436 MB a second, and it was served before the stripes were mounted.
Four nodes then read 160 to 600 MB a second from the store for several seconds, far more than that level. By the code, they were stand-ins that had been chosen over owners with a queue, and so copied whole stripes.

## The rules

| Rule | What it replaced |
|---|---|
| A large merged segment stays announced until each directory that has its inputs has it too, but for at most four notices | A notice alone |
| What only replaces other parts has five times the notice, and a merge of levels ten times | One copy's time for all |
| Where no node has a part, and an owner with room is making its copy, only owners read the store | The quickest node of the route |
| A node has one pace for what it takes in and sends. Each chunk from a peer has 1 MB, if it can wait | A pace for receivers, and 256 MB a second and core for senders whose calls already waited |
| That pace falls with the share of its time in which the process gets to run | Rates for each core, whatever a host, a quota or a tunnel left of it |
| Narrow columns that other nodes had first come from those, as packed pages | Reading and decoding Parquet |
| A stripe is mounted at its caller's priority | Threads of the queries' priority |

A sender keeps its old haste where only the copy can relieve it: with two copies, with one holder, and while it leaves.

## Figures

The study's script had 24 capped nodes on three cores, 4M rows in 100 segments, with two slow hosts and a store of 25 MB a second. No answer was checked. These are the 24 s after a zone returned empty.

| Build | Queries a second | Failed | Median and p99, ms | CPU ms an answer | Copied from peers, MB a second |
|---|---|---|---|---|---|
| Before | 90 | 14.8% | 2,879 and none | 29 | 41 |
| Now | 90 | None | 176 and 684 | 20 | 39 |
| Before | 70 | 2.7% | 1,620 and none | 30 | 37 |
| Now | 70 | None | 229 and 822 | 24 | 29 |

Each is one run, on a shared machine. Just before the return, the p99 was 480 to 1,130 ms, and an answer took 16 CPU ms. The rules were not timed apart.

A trial build announced merges from 32 MiB on, where the product does from 128. Three nodes of one core answered 50 queries a second while 100 segments became 16.
In samples a second apart no segment was ever uncovered. No query failed, and the p99 went from 143 to 166 ms. The old code was not run there.

## Options that lost

| Option | What it gave |
|---|---|
| Every sender is gentle, also with two copies | Three tests of the simulation failed, in which relief came too late |
| Copies fill the cores to three quarters, or to nine tenths, with a tenth of the process's CPU time at least | No query failed at three quarters on real nodes. But three and five tests of the simulation did: replacements were late, or single seeds had a slow second |
| A low priority for all of a copy's work | Not built. Sockets, TLS and the kernel's work are shared with queries, and a quota counts all threads |
| All owners read a merged segment from the store | Not built. It would spare the sender, but new bytes may leave the store only three times, headers included |

## What is left

- The indexer does not learn when the owners have a part, so the notice is still a guess. A node that copies at under 20 MB a second is late.
- The first three rules have not been seen at work on a table that is large enough to need them, and the third has no test.
- A refill beside full survivors takes longer, by design.
- After a compaction, every owner still decodes the new files' columns at the queries' priority.
