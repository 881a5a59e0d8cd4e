# Which node holds a segment, and who knows it

**Part of the code that this entry describes has been deleted.** [Serving](serving.md) replaced its routing.

## The problem

On [real machines](real-machines.md) the service collapsed whenever nodes failed under full load. The guesses then were
eviction and cold second owners. The cause was found by simulating the placement: 40 draws for each line, with segments of
0.6 to 1 unit, and one of 12 nodes lost.

| Placement | Segments | Fullest node's queries | Its disk | Shares copied after the loss | Fullest disk meanwhile |
|---|---|---|---|---|---|
| A bound that grows with each segment placed | 25 | 1.40 | 1.24 | 4.0 | 1.81 |
| | 125 | 1.12 | 1.09 | 4.4 | 1.58 |
| Plain rendezvous hashing | 25 | 1.41 | 1.88 | 1.0 | 1.94 |
| | 150 | 1.04 | 1.34 | 1.0 | 1.44 |
| A bound from the table's total (chosen) | 50 | 1.28 | 1.10 | 1.6 | 1.33 |
| | 125 | 1.15 | 1.07 | 1.3 | 1.24 |

Loads are multiples of the mean, and a share is one node's part of both copies. The plain lines pick the first of the two owners
by load. The reference disk holds 2.3 times the index, so no node had room for 1.6 times its share.

The growing bound was chosen because appending moves nothing under it. But it binds from the first segment on, so one change
reshuffles all that follow. The total's bound binds only for the last few. Its price is that growth moves about half a byte for
each new one, so it rises in steps of a sixteenth.

Segments of a large table are now also smaller: the limit grows with the root of the rows. A lost node's work then falls to
several others. The fear that many segments cost CPU was wrong. 102 to 211 segments of up to 1.6M rows took 19 CPU ms a query
where 79 to 122 larger ones had taken 50, though on other nodes and with other changes. Shuffled rows were not measured, and should
prefer large segments.

## Tracking handovers, or declining

Each run is 800 queries and 200,000 rows a second on 12 nodes, for 115 to 160 s. One node is cut off for good, one is paused for 15 s,
another is cut off for 20 s, and the last two come back. From the second run on, the disks had the reference share of the
run's last size, which is too little for two copies once a node is gone.

| Design | Rows | Failed queries | Seconds with a p99 over 400 ms | What was left |
|---|---|---|---|---|
| Each coordinator tracks who is warm (990b52e), disks 1.7 times as large | 101M to 133M | 277 | 15 | A node that had been alone routed everything to itself |
| A cold node declines | 101M to 128M | 1,016 | 11 | A version waited 2 s for all of a node's copies, and then went ahead cold |
| A version waits up to 5 s, for its new segments only | 128M to 155M | 906 | 15 | It did not wait at all if the first owner was silent |
| It waits for the owner that will answer | 155M to 182M | 96 | 4 | Calls waited for a node that had come back to mount the version |
| Such a node declines, and is not ready | 182M to 205M | 303 | 4 | A node failed while a merged segment had one copy |
| A version waits for both owners (5e208d7) | [ten minutes](real-machines.md#run-4-ten-minutes-met) | 0 | 0 | |

The last run had one fault fewer at a time, and its disks were as tight only at the end.

Declining costs a round trip for each cold node on a route, and is paid on every query while a segment moves. It won because it
needs no agreement: whatever a coordinator believes, the node that it asks knows its own disk. It also removed the polling of
new owners, and the test of whether second owners could be warm.

## One of three nodes

With 10M rows, 500 queries a second and five cores, one run each. The figures are those of the two other nodes.

| | Paused for 5 s: p99, slowest | Killed |
|---|---|---|
| Declining alone | 560 and 505 ms, 756 ms | 225 and 224 ms, 387 ms |
| Second owners keep narrow columns, bursts are [paced](overload.md#bursts), suspicion after 100 ms | 205 and 205 ms, 309 ms | 124 and 124 ms, 196 ms |

## When the second copy has no room

At 800 queries a second and the reference caches, the two other nodes refused 450 to 1,400 queries in about half of the runs.
Logging each node's plan showed why. Two copies and the first owners' narrow columns need 97% of the planned disk, and the nodes held
8, 11 and 11 of the 15 segments. A node that lags cannot catch up at the end, since each segment needs two distinct owners.
The stand-in's copy was then not in its plan, and so was the first to be evicted, while cold queries filled their gibibyte.

| Change | Result |
|---|---|
| A whole segment must fit under the bound, not half | Simulated: the fullest of three nodes went only from 1.10 to 1.08 times the mean, and a loss among 100 nodes moved twice as much. Dropped |
| A node that needs all remaining segments gets them first | Chosen: 1.03 times the mean. Counting from the exact total moved the last segments at every commit, so it counts from the stepped one |
| Segments may use 99% of the disk, not 96% | Chosen |
| A stand-in plans its disk again at once, copies 40 chunks at a time, and queries without room wait for it | Chosen. With 82% of the caches, a pause cost no query, at a p99 of 510 to 730 ms |
| All queries wait for the copy, and none reads cold | No gain, 670 to 830 ms: the copy itself took 470 to 640 ms, not the 170 that its one wave suggests. Dropped |
| Keep part of a second copy, or balance files too | Not built. The first would still miss 400 ms, and the second would move files at each compaction |

At ebfacf7, ten kills gave the other nodes a p99 of 126 to 145 ms, and ten pauses 168 to 228 ms, with no failed query. In six runs just before
it, with a line of logging added, one node owned 15 of the 29 files and lacked a second copy, and that pause gave 793 ms. With 82% of the caches a
kill still cost 313 queries, since two disks then hold less than one copy and the narrow columns.
