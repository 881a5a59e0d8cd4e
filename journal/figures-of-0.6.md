# The figures of release 0.6.0

The runs had a virtual AMD EPYC with 32 cores, without AVX-512, and with nothing else to do. Tables and disk caches lay in memory.
Compare figures only within a table, since the machines differed. The commits took turns, and the newer one's sandbox drove both. A dash means that too many queries failed for that figure. [The performance page](../docs/performance.md) has the summary.

## The user's rates

```sh
bench/reference.py BINARY --data /dev/shm/data --rows 20000000 --nodes 4 --indexers 2 --stores 3 --cores 10-31 --rate 800 --ingest 200000 --upkeep --warm-up 15 --seconds 40 --cache-scale 2 --check 20
```

| | bb048b95 | 23b7e632 | Target |
|---|---|---|---|
| CPU seconds that the host withheld | 13, 15, 5 | 1, 10, 8 | |
| Failed, of 32,102 queries | None | None | None |
| Median, ms | 131, 127, 127 | 114, 114, 114 | |
| p99, ms | 1,295, 712, 805 | 147, 149, 148 | 200 |
| The worst second's p99, ms | 1,810, 1,435, 1,979 | 160, 160, 191 | |
| CPU ms a query | 16.3, 15.9, 15.9 | 11.4, 11.9, 11.6 | 8: **missed** |
| The indexers' CPU seconds | 380, 390, 386 | 182, 182, 176 | 200 |
| Commit to searchable, p99, s | 8.1, 8.5, 8.3 | 5.4, 6.3, 5.4 | 10 |

Only the newer commit's first run was checked, and the others had `--check 0`. None of its 309 answers was wrong, and the lowest recall of a kind was 0.993.
A fix of the vector search's stopping rule, b2c274ed, came after these runs, and its cost is not in them.

## Forty million rows

```sh
bench/sizes.py BINARY --data /dev/shm/data --rows 40000000 --max-segment-rows 2000000 --cores 6-29 --nodes 4 --node-threads 6 --cache-scale 1.4 --rate 800 --settle 20 --warm-up 10 --seconds 15 --check 0 --kind
```

Each commit ran once, the newer first, and no answer was checked. A query took 8.4 CPU ms at 23b7e632 and 10.2 at bb048b95, which **misses** the target of 4.5. The p99 was 140 and 145 ms, and no query failed.

## The first version, and a fleet's order

The command is the first above, with `--check 0`. Each run of 0924171f was followed by one with `--streams 6667`, in which 6,667 episodes are interleaved by time. The host withheld at most 23 CPU seconds from a run.

| | e18b755 | 0924171f | The same in a fleet's order | Target |
|---|---|---|---|---|
| Failed, of 32,102 queries | All, three times | None | 0, 208, 3 | None: **missed** in a fleet's order |
| Median, ms | – | 117, 114, 115 | 140, 144, 140 | |
| p99, ms | – | 171, 150, 149 | 858, 1,599, 1,377 | 200: **missed** in a fleet's order |
| CPU ms a query | – | 12.9, 11.6, 11.6 | 16.0, 16.2, 16.5 | 8: **missed** |
| Store reads a query | – | 4.8, 4.7, 4.7 | 9.8, 9.9, 10.2 | |
| The indexers' CPU seconds | 356, 299, 300 | 190, 177, 174 | 420, 391, 354 | 200: **missed** in a fleet's order |
| Commit to searchable, p99, s | –, 59.5, – | 6.4, 6.1, 6.0 | 8.5, 9.4, 10.2 | 10: **missed** once |
| Rows a CPU second in the first indexing | 48,000 to 67,000 | 85,000 to 97,000 | 50,000 to 56,000 | |
| The index's share of the raw bytes | 18.3% | 20.5% | 22.5% | 25% |

Only the first run in a fleet's order had `--check 20`. None of its 309 answers was wrong, and the lowest recall of a kind was 0.975.
In that order, no second of the first fifteen had a p99 over 260 ms. The slow seconds come later, in two stretches, and all failures were refusals by full nodes. The writer's compaction falls due at the fifteenth second, but the cause was not traced.

## Events

```sh
bench/run.py event_targets BINARY --data /dev/shm/data --peak 731 --event killed paused slowed overloaded replaced doubled
```

Three clusters of d64ab2c9 had peaks of 737, 731 and 671 queries a second, so both commits got 438. That is 17% more than in [the earlier runs](events-at-the-peak.md#events), and probably 80% of the old commit's peak, which was not measured again.
The old commit ran only the first four events. None of 1,580 checked answers of the old commit was wrong, and none of 2,675 of the new.
The host withheld 1, 259 and 11 CPU seconds from the old runs, and 48, 506 and 196 from the new ones. The first two of the latter include five minutes of another benchmark.

| Event, of 20 s and about 8,800 queries | Failed, bb048b95 | d64ab2c9 | p99 ms after 3 s, old | New | CPU ms, old | New |
|---|---|---|---|---|---|---|
| Before, for 8 s | None | None | 151 to 512 | 139 to 310 | 7.4 to 9.1 | 6.3 to 8.9 |
| A zone is killed | 875, 3,430, 1,854 | 52, 0, 59 | – | 551, 247, 600 | 9.7, 14.2, 11.5 | 8.7, 8.1, 8.5 |
| It returns empty | 630, 2,989, 877 | 246, 0, 324 | – | –, 488, – | 10.9, 16.6, 11.7 | 10.3, 10.6, 10.6 |
| A zone is paused | 827, 3,102, 1,891 | None | – | 347, 195, 204 | 9.7, 13.5, 11.3 | 7.6, 6.3, 6.9 |
| It resumes | 4, 1,951, 26 | None | 652, –, 515 | 147, 152, 144 | 9.8, 14.5, 10.4 | 8.0, 7.6, 7.7 |
| One node is three times slower | 0, 37, 10 | None | 221, 606, 650 | 315, 241, 201 | 7.8, 10.4, 10.2 | 8.1, 7.6, 7.5 |
| Each node is replaced, 35,117 queries | | 0, 98, 0 | | 429, 913, 754 | | 11.2, 12.6, 11.7 |
| The nodes are doubled | | None | | 237, 199, 198 | | 11.0, 10.3, 10.5 |
| They are halved | | None | | 407, 240, 467 | | 9.8, 9.7, 9.6 |

No query should fail, the p99 should be under 400 ms, and a query's CPU time should rise by at most a fifth. A paused zone and a slow node meet all three. A killed zone **misses** in two runs, and the other events **miss** at least the last in two.
The replacement outlasted the 80 s of load in every run.

![Each second's p99 while a zone is killed and returns empty](../docs/lost-zone.svg)

The kill itself failed no query of the new commit: its first twelve seconds had a p99 of at most 358 ms. Failures began 15 and 19 s after it, when the writer's compaction had fallen due, and ended 5 s after the zone's return. That cause is a guess.

| 1,462 queries a second for a minute | bb048b95 | d64ab2c9 |
|---|---|---|
| Answers a second within 400 ms. The target of 658 is **missed** | 27, 13, 20 | 568, 484, 509 |
| The p99 of the time to a refusal, ms | 26, 49, 27 | 741, 792, 793 |
| Refusals end afterwards within, s | 1, 1, 1 | 1, 2, 1 |

## Not measured

Two runs of `bench/run.py cold` on d64ab2c9 were ended after 290 s, before they had saved their latencies. An empty node had given its first answer after 6.5 and 6.8 s. Lance was not run again.
