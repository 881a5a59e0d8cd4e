# Measuring beside Lance

All runs were on a 32-core AMD EPYC virtual machine, two benchmarks at a time on separate cores.
[Another entry](earlier-figures.md#beside-lance) has the figures of release 0.1.0, and the last section here has the latest trials. The first figures had these commits:

| Commit | Figures |
|---|---|
| `f98ac7f` | Recall of each kind at 256 dimensions (nodes on 24 cores: p99 137 ms, 5.7 CPU ms, 80,000 rows indexed per CPU-second). Vector only and BM25 beside Lance. The combined query with Lance on one core a process. |
| `1e95035` | Against the baseline `e18b755`. The peak of 1,646 q/s and the mix's plotted points. Ingest, compaction, indexer scaling, and the cold mix. |
| `8eb948e` | The mix at 800 q/s, 3M × 768, a killed and a paused node, their memory, and indexing beside Lance. Marked †: the combined query and the first query beside Lance, the peak of 2,008 q/s and twice that, and the cold combined query. |

`d4885d2`, which changes where an overloaded owner's work goes, came after all of these.

## What we guessed wrong

**Lance's combined query would cost about 10 CPU ms**, as on an earlier, easier generator. It costs
110 to 121. With a word, a model and `reviewed`, the nearest matching rows lie far from the query: 32 probes
give a recall of 0.49, 256 give 0.85 and 576 with refinement 0.97. IVF_RQ with 7 bits was no better: in the
part of its sweep that we kept, it took about 1,200 probes and 220 CPU ms. Only IVF_RQ was tried for vector
only at 10M rows, since it won at 1M. Other partition sizes were tried only at 1M
([the workload](reference-workload.md)).

**One Lance process a core is its best set-up.** It is for light queries. At 110 ms a query, each core's
queue passed 400 ms at 15 q/s in all, which would have been an unfair ratio of 112. One process on all 8 cores takes 54 q/s.
Its CPU time allows about 70, and lakepin's undisturbed 1,682 q/s is 24 times that.

**Shedding keeps the answered rate up.** At `f98ac7f`, vector-only load of 1.4 times the peak raised the CPU
time of an answered query from 5.0 to 17.4 ms. [Admission](overload.md) changed after that, but the one
later trial, a disturbed one, still answered 38% of the peak at twice the peak.

**Recall at 256 dimensions carries over to 768.** Text prompts reached 0.908 on about 60 answers. An earlier run's worst
kind had 0.888 on about 20. [Hubs](vector-hubs.md) fixed it.

## 3M rows of 768 dimensions

Building both of Lance's vector indexes and tuning three kinds took over 11 minutes before BM25 began, so the comparison is two
commands now, each with the index that wins its kinds. The first run was of `232ee13`'s service, the second of `6af0018`
with another benchmark on other cores.

| | lakepin | Lance | Ratio | Lance's setting and recall |
|---|---|---|---|---|
| Combined, q/s (CPU ms), first run | 2,517 (3.1) | 74 (68) | 34 | IVF_SQ, 224 probes or more, refined: 0.971 |
| First query with empty caches, ms | 348, 364, 441 | 5,956, 5,970, 6,008 | 16 | the same |
| From the start of the processes, ms | 1,135, 1,161, 1,180 | 6,090, 6,150, 6,199 | 5.3 | |
| Rows indexed per CPU-second | 43,014; 53,115 in the second run | 14,200 | 3.0; 3.7 | IVF_SQ and the other indexes |
| Vector only, second run | 1,859 (4.2) | 841 (7.3) | 2.2 | IVF_RQ with 7 bits, 52 probes: 0.951 |
| BM25, second run | 5,729 (1.4) | 1,111 (6.0) | 5.2 | |

Trials lasted 4 s. lakepin's recall was 0.999 and 1.000; the BM25 run was cut off before its answers were checked. When the combined
peak was repeated, 12 of 10,071 queries were refused. In the first run Lance's vector-only setting had a recall of 0.941 on
other queries, and took only 423 q/s. The script now adds probes until those reach 0.95 too.

Nodes fill their caches before they are ready, so the first query alone is timed on nodes that have none. On a table of
100,000 rows Lance's start and first query took 1.5 s, and ours 2.3 s when we waited for `/readyz`.

## Weak spots of those runs

- In the runs marked †, the virtual CPUs waited 649 s for the host's in 355 s, against under 10 s in every other
  run. We do not know which trials it hit. lakepin's combined peak of 441 q/s there, beside 1,682 at
  `f98ac7f`, has not been repeated, so a regression is not ruled out, though the mix reached 2,008 q/s on the same commit.
- The vector-only and BM25 runs were cut off before their answers were checked. lakepin's recall for them
  is the reference mix's, and its vector-only peak lies somewhere from 1,435 to 2,008 q/s.
- Recall at 256 dimensions was checked on fewer answers after `f98ac7f`. At `8eb948e` the worst kind had 0.975, with
  111 answers in all.
- The fault, overload and cold runs checked no answers, and the ingest and compaction runs about ten each.
- The first query's 110 to 160 ms is one store wave, so the nodes had cached what it needed by then. A time
  from the start of the process would be the fairer figure.

## The runs of `ab59fbe`

Two benchmarks ran at a time, beside a fault test on about 12 unpinned cores. The load average was 6 to 40, and highest around the
vector-only and starved runs. Each trial is q/s and p99 in ms, and a dash means that over 1% failed.

| Query | lakepin | Its peak, repeated | Lance |
|---|---|---|---|
| Combined | 799: 128, 1,118: 127, 1,565: 128, 2,191: 142, 3,067: 187, 3,220: - | 676 of 12,334 refused | 54: 223, 64: 269, 69: 279, 75: 885 |
| Vector only | 993: 129, 1,390: 130, 1,945: 132, 2,723: 160, 2,859: - | 2,789 of 11,011 refused | 223: 333, 312: 367, 374: 348, 405: 411, 436: 662 |
| BM25 | 1,344: 10, 2,633: 10, 3,686: 25, 4,423: 211, 4,791: 216, 5,160: - | 1,520 of 19,153 refused | 303: 144, 424: 165, 508: 354, 550: 313, 593: 443 |
| Combined, 3M × 768 | 1,060: 125, 2,077: 127, 2,492: 148, 2,699: 156, 2,907: 522 | none refused, 158 ms | 67: 284, 73: 165, 80: 413, 94: 1,152 |
| Reference mix | 992: 137, 1,388: 138, 1,943: 262, 2,040: 704, 2,137: - | none refused, 370 ms | |

A search with trials of 4 s ends at a rate that passed once, and three of five did not pass again. No checked answer was wrong.
The mix's peak was 1,943 q/s at 3.0 CPU ms, so its 8 cores were not full of our work. Other programs on them may explain that.

Six nodes, of which two were left one core between them (`bench/failure.py --nodes 6 --cache-scale 2 --victims 2 --fault starve
--seconds 45`), one run each. The machine was busier by the end of the second.

| Commit | Refused, of 36,046 | The other four nodes' p99, ms |
|---|---|---|
| `5e208d7`, before hot segments got more owners | 2,307 | 448, 757, 896, and one refused 124 |
| `ab59fbe` | 351, all by the starved nodes | 311, 330, 331, 348 |

One of three nodes killed or paused at 800 q/s (`bench/failure.py --warm-up 10 --seconds 15 --check 3`), alternating with `232ee13`.
Each cell is the other two nodes, which were sent about 8,000 queries. The load average was 125 at the start and 19 at the end, and
there was no time for a third pair. No checked answer was wrong.

| Fault | `ab59fbe` | `232ee13` |
|---|---|---|
| Kill, first pair | 1,393 refused | 402 refused |
| Kill, second pair | p99 128 and 128 ms | p99 294 and 327 ms |
| Pause, first pair | p99 262 and 276 ms | 39 refused, p99 811 ms |
| Pause, second pair | 451 refused | 11 refused, p99 632 ms |

In both bad runs of `ab59fbe`, queries took more waves than a warm one does: up to 7 and 4. The refusal that each printed was "no room for
… more of uncached index", which the paused runs of `232ee13` did not print. The cause was not found, and a regression is not ruled
out. In both, one kind had a recall of 0.900, on a few checked answers at most.

## With the marks

Commit 6f3140aa ran on a quiet machine, with the command in [the manual](figures-of-0.5.0.md#beside-lance-and-qdrant), but without timing the first queries. Lance had IVF_SQ with at least 208 probes, refined twice.
Both indexes were built once, while Qdrant's was built on other cores.

| Run | lakepin's peak, q/s (p99 and CPU ms) | Its next trial | Lance's peak | Ratio |
|---|---|---|---|---|
| 1 | 2,240 (260 and 3.48) | 2,426, with a p99 of 781 | 95 (390 and 63.3) | 23.6 |
| 2 | 2,195 (361 and 3.56) | 2,304, with 719 | 101 (336 and 56.6) | 21.7 |
| 3 | 2,348 (170 and 3.30) | 2,460, with 533 | 117 (376 and 51.2) | 20.1 |

No query failed when a peak was repeated, and none of 98 checked answers was wrong. Forty times would take 1.9 CPU ms a query.

**Qdrant** was `qdrant-edge-py` 0.9.0, called as a library, with 1M reference rows in memory, HNSW over 8-bit codes, and four times the hits rescored. It answered the same 300 `vector-new` queries nine times.
Its index took 559 CPU s. At the same time, one node on five other cores ran `bench/sizes.py BINARY --rows 1000000 --nodes 1 --warm-up 4 --kind vector-new` three times. That checked no answer.

| | CPU ms a query | Recall |
|---|---|---|
| Qdrant, `ef` 128 | 1.4 to 1.7 | 0.951 |
| `ef` 256 | 1.7 to 2.2 | 0.989 |
| `ef` 512 | 2.6 to 3.2 | 0.998 |
| lakepin | 8.1 to 8.7 | |

That search used no directory of cells. It ranked the segments' cells twice (2.9 ms) and scanned 1,446 of them (3.7 ms). With a directory, the same kind scans 390 cells of 5M rows, so a small table may be better off with one.
All else took 1.6 to 2.1 ms, which is already as much as Qdrant needs.

Every table of over 200,000 rows now has a directory. In three alternating runs on a busy machine, with `--rate 60`, that kind then took 4.4 to 4.8 ms against 8.1 to 8.8, and the mix 3.6 to 4.0 against 3.7 to 4.3.
Indexing those 1M rows took a third more CPU time in the first pair of runs.

A typical query at 3M rows took 5.4 ms on that busy machine: 1.8 for its rows, 1.5 for the scan, 0.8 for the list, 0.4 for the marks and 0.9 for all else. No function had over 3.5%.
At those shares, forty times would need the vector stages to take about a quarter of their time.
