# Events at three fifths of the peak, and many nodes at 800 queries a second

## The problem

[Taking turns](taking-turns.md) was timed with a study's script, at a rate that turned out to be four fifths of the peak. The project's own benchmark measured the peak without ingest, had no slow node and no overload, and used caches that hold under two copies.

`bench/events.py` now raises the rate in steps of 8 s while rows arrive, and takes the highest step without a failure and with a p99 under 400 ms. It sizes the caches by the manual's rule. A second load for an overload began seconds late, so one load now changes its rate.

## Events

```sh
bench/event_targets.py BINARY --data /dev/shm/data --event killed paused slowed overloaded replaced doubled
```

Six nodes of one core served 8M rows, under 20,000 new rows a second with relabelling, compaction and expiry. Each had 177 MB of memory and 1.19 GB of disk, which lay in memory too. Three such clusters ran side by side on 32 cores that did nothing else.
The old commit is bb048b95, and the new one 59360b70. They ran alternately, three times each. None of 5,127 checked answers was wrong, and the lowest mean recall of an event was 0.998.

The old peak was 484, 537 and 547 queries a second, and the new one 620, 625 and 631. The steps are about 60 apart. Both ran with `--peak 625`, and so got 375 a second, which is 70% of the old peak.
The host withheld 2, 63 and 3 CPU seconds from the old runs, and 34, 18 and 199 from the new ones. A p99 counts from a phase's fourth second, and a dash means that over 1% failed.

| Event, of 20 s and about 7,500 queries | Failed, old | New | p99 ms, old | New | CPU ms, old | New |
|---|---|---|---|---|---|---|
| Before, for 8 s | None | None | 140 to 363 | 139 to 348 | 7.4 to 9.3 | 7.6 to 9.9 |
| A zone is killed | 0, 1,326, 786 | 0, 0, 661 | 466, –, – | 314, 392, – | 9.9, 12.5, 11.4 | 9.6, 9.9, 10.4 |
| It returns empty | 0, 263, 172 | 0, 0, 447 | 324, –, – | 636, 422, – | 10.9, 13.5, 11.9 | 12.0, 12.1, 14.0 |
| A zone is paused | 0, 919, 0 | None | 283, –, 220 | 238, 190, 379 | 8.8, 11.6, 8.5 | 8.7, 7.9, 8.5 |
| It resumes | None | None | 156, 177, 172 | 152, 149, 157 | 9.3, 10.7, 10.0 | 9.6, 9.3, 9.9 |
| One node is three times slower | None | None | 262, 390, 420 | 221, 292, 425 | 9.2, 10.2, 9.4 | 9.2, 9.6, 9.3 |
| Each node is replaced, in 70 to 80 s | 0, 213, 0 | 0, 0, 674 | 521, 1,255, 448 | 429, 596, – | 12.2, 13.6, 12.5 | 13.1, 12.8, 14.1 |
| The nodes are doubled | 29, 206, 0 | None | 1,287, –, 611 | 619, 725, 903 | 13.2, 14.2, 12.7 | 13.5, 13.4, 13.2 |
| They are halved, onto three cores | 328, 596, 668 | 2,537, 2,936, 1,925 | – | – | 11.4, 12.4, 11.7 | 13.7, 15.0, 12.3 |

New nodes share the old ones' cores, so a replacement or a doubling brings no more cores. Both replacements with failures outlasted the load.
**The last row is not the event that was meant.** By a mistake of the script, the six survivors shared three cores, so they met 120% of their peak. The script is corrected, but was not run again. The new commit bore that overload worse ([H372](bugs/H372-an-overload-while-nodes-leave.md)).

| 1,250 queries a second for a minute | Old | New |
|---|---|---|
| Answers a second | 682, 546, 627 | 611, 645, 530 |
| Those within 400 ms. The target is 563 | 27, 17, 25 | 521, 544, 461 |
| The p99 of the time to a refusal, ms | 28, 27, 28 | 1,020, 982, 929 |
| Refusals end afterwards within | 1 s | 1 s |

So a lost or paused zone no longer raises a query's cost by more than a fifth. Empty nodes do ([H371](bugs/H371-empty-nodes-slow-queries.md)), and refusals have become slow ([H370](bugs/H370-slow-refusals.md)).

## Many nodes

```sh
bench/many_nodes.py BINARY --nodes 250 --cache-scale 20 --rate 800 --warm-up 0 --check 3 --step steady ingest kill
```

Each column is one run of commit 7467272a, on 32 cores that did nothing else, with one store process. The table had 1M rows in 2,000 segments, and each node 40 MB of disk, so the scales were 20, 40 and 80.
The phases took 40 s each and followed one another on the same nodes. The first began as soon as all were ready. The others had 500 new rows a second, with relabelling and compaction. None of 101 checked answers was wrong.

| Nodes | 250 | 500 | 1,000 |
|---|---|---|---|
| A sudden start: failed, of about 32,000 | 29,370 | 29,526 | No report within the limit of 380 s for the run |
| CPU ms and store reads for each answer | 460 and 103 | 498 and 41 | |
| Ingest: failed | None, with a p99 of 287 ms | 16,634 | |
| CPU ms an answer, and times that new bytes left the store | 22 and 9.6 | 80 and 37 | |
| A tenth killed under ingest: failed | 5,382 | 20,329 | |
| CPU ms an answer, and times that new bytes left the store | 40 and 17 | 107 and 38 | |
| A node's threads at the start, and their highest mean | 15 and 38 | 13 and 37 | 12, and about 26 |

[H373](bugs/H373-many-nodes-collapse.md) says what these counts show.
