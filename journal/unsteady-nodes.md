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

## What is left

- It has not been measured on real nodes. The model's coordinators are never stopped, and its second owners are as quick as the first, so it flatters every line.
- Some segments have both owners among the stopped nodes, and a query that needs one waits.
- Nothing helps when all hosts stop their nodes.
- Reads of rows can still wait behind copies on a node's link or in the store. The model has no such queue.
