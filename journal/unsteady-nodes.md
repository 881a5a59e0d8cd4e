# Nodes that lose time in bursts

## The problem

On a billion rows the p99 was 257 to 549 ms without ingest, since each round waits for the slowest of 32 nodes, and hosts took time from some. A router remembered a node's delay for a second.
A node that is stopped for two fifths of the time answers most calls promptly, so its load came back until the next stop caught a round.

## Options

All figures are p99s in ms from the simulation, with one seed and 7 s each. It had 32 nodes at 35% of the peak, where the p99 is 127 ms without any trouble. The stopped nodes lose 40% of their time.

| Policy | 3 nodes, stops of 20 ms | 3, of 60 ms | 8, of 20 ms | 8, of 60 ms | All 32, of 20 ms |
|---|---|---|---|---|---|
| As it was | 239 | 297 | 332 | 391 | 393 |
| A node counts as six times its mean hold-up of 10 s | 195 | 210 | 262 | 367 | 412 |
| That, with less doubt about a few samples | 175 | 210 | 226 | 311 | 414 |
| The first, and open calls tell their age every 10 ms | 193 | 194 | 249 | 294 | 399 |
| That, and the last third of a round is hedged after 20 ms | 182 | 218 | 238 | 309 | 386, and 17 fail |
| Ages and hedges alone | 193 | 203 | 254 | 330 | 386, and 76 fail |

The long memory was chosen, since it needs no timer and no extra call. A hedge is dear: one node's segments have a dozen second owners, so hedging one call takes a dozen, and some of those go to the other stopped nodes.
The failures beside hedges were not traced. They may have been [the fault in rounds](bugs/H16-simulated-schedules-fail.md) that was found later.

A hold-up is the time that a call spends outside its callee's queues and work, which on real nodes includes the network. So a node counts only by how far its mean exceeds that of all peers.
In that form, over 18 s, the first three columns went from 220, 277 and 280 ms to 183, 221 and 247.

## A third copy, and a shorter past

Two changes followed. A node that keeps being asked for a segment in vain now copies it, which happens when both owners are unsteady. And a node's mean counts at most 32 calls, where hundreds of good ones had hidden that stops had begun.
In the model, the first and the other [changes of that time](after-a-lost-zone.md) took the first and third columns to 159 and 224 ms, while the second had 206 to 249 with three seeds. With both, they are 160, 198 and 206.
Where stops begin after 10 calm seconds, a limit of 64 calls by itself took the p99 from 215 to 191 ms, and one of 24 to 177. Doubling the factor gained next to nothing.

`bench/tails.py` stops real nodes. These are three runs of each build side by side, with 12 nodes, 300,000 rows in 60 segments, 50 queries and 3,000 new rows a second, on a machine with a load of 240.

| Nodes that are stopped | p99 before, ms | p99 now | Declined calls before | Now |
|---|---|---|---|---|
| None, and no new rows | 151, 139, 150 | 148, 139, 139 | 0 | 0 to 2 |
| 1 | 219, 183, 218 | 209, 180, 211 | 69 to 156 | 82 to 114 |
| 3 | 307, 269, 269 | 279, 265, 273 | 717 to 1,073 | 150 to 515 |

So real nodes gain far less than the model, and miss the target of 200 ms. The stopped nodes coordinate their share of the queries, but the others' p99 was also 227 to 257 ms beside three, against 237 to 303.
The next thing to try is for a node to tell its own timers' mean lateness in each reply, so that no coordinator has to learn it by being held up.

## Runs that went ahead cold

A version did not wait for a new run of over 64 MiB, although queries with a filter or words read it. Runs of over 128 MiB are now announced as levels are, and a version waits for the others.
That was found by reading. In one trial, nodes began to copy a run of 194 MB three seconds before its use, and the first query read nothing from the store. No test covers it.

## What is left

- The model's coordinators are never stopped, and its second owners are as quick as the first, so it flatters every line.
- Some segments have both owners among the stopped nodes, and a query that needs one waits until there is a third copy.
- Nothing helps when all hosts stop their nodes.
- Reads of rows can still wait behind copies on a node's link or in the store. The model has no such queue.
