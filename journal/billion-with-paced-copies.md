# A billion rows in a fleet's order, the second time

## The question

[The first run](billion-in-a-fleets-order.md) left four faults that no single machine shows: bursts (H621), failures without a zone (H454) and in its refill (H371), and a recall of 0.94 to 0.96 under a far filter (W793).
Each has had a fix since. Are they gone on the same table, machines and command? The plan is 50 minutes on 320 cores, or 270 core-hours.

    bench/run.py fleet_run build load check --indexer-memory 6GiB --cache-disk 23GB

## Predictions

They were written before the run.

| What | The first run | Predicted | Target |
|---|---|---|---|
| Failed in ten minutes | 0.03% | 0.01% | None |
| Their p99 | 1,818 ms | 800 | 400 |
| CPU ms a query | 81 | 85 | 30 |
| Failed without a zone | 19% | 10%, mostly refused | None |
| Failed in the refill | 7.0% | 3% | None |
| Recall of `anti-correlated` | 0.958 | 0.985 | 0.95 |

## The run

**The bursts and the low recall are gone, but more queries fail than before.** A release build of 5f7b4894, without link-time optimisation, ran for 42 minutes, which took 227 core-hours. Every figure is one run, on other hosts than the first's, so no change was timed by itself.

| Load | Failed | Median and p99, ms | CPU ms an answer | The first run |
|---|---|---|---|---|
| Ten minutes with ingest | 1,416 of 479,404, or 0.3% | 186 and 709 | 97 | 0.03%, 198 and 1,818, at 81 ms |
| Its first five minutes | None | A p99 of 473 to 551 in each | | |
| Without a zone, for 60 s | 30% | 1,056 at the median | 120 | 19% and 2,158, at 84 ms |
| As it refilled, for 180 s | 23% | 797 at the median | 123 | 7% and 564, at 106 ms |

All but 166 of the failures were refusals, and half of all failures took under 84 ms. Of those with no fault, 1,235 fell into one minute. Commits were searchable after 7.9 s at the median, and 14.7 s at the p99.

A full scan checked 1,058 answers, 58 to 97 of each kind, and none had a wrong row or score. The lowest recalls were 0.974 for prompts and 0.980 for `anti-correlated`.
On the idle table, 409 more of the latter had 0.989, where the first run had 0.958. But 417 more prompts had 0.984, which is no better than before, although the mix now reads twice the marks.

## Where the time goes

The shares are of the 63 query machines' cores, until 90% had finished. The limit of a phase is its busy time.

| Phase | Limit | Half, 90% and the last, s | Programs | Kernel | Disk | Host | Idle | Why the last was last |
|---|---|---|---|---|---|---|---|---|
| Writing | 88 s | 146, 146, 162 | 46% | 14% | 0% | 3% | 37% | Not looked for |
| The first indexing | 80 s | 136, 136, 184 | 29% | 30% | 0% | 3% | 37% | The driver waits for the version |
| The directory, while nodes copy | 79 s | 231, 231, 281 | 12% | 22% | 0% | 2% | 64% | Not looked for. It took 172 s in the first run |
| Ten minutes of queries | 10.6 CPU ms each | | 37% | 24% | 1% | 3% | 36% | |
| Without a zone, whose idle third is counted | | | 32% | 20% | 1% | 4% | 44% | |
| An empty zone refills | Not counted | 333, 333, 342 | 36% | 26% | 0% | 5% | 32% | It was paced, and took 197 s in the first run |

These are the means of 64 explained queries after the load, beside a mix that cost 116 CPU ms at 600 a second for 4 s. The first run's are in brackets.

| Stage | Calls | Work | Took, ms | CPU ms | Limit |
|---|---|---|---|---|---|
| `cells` | 4.4 | 1,358,000 entries (982,000) | 11 | 30.0 (22.7) | 4.0 |
| `scan` | 44.7 | 5,100 cells (6,100) | 16 | 31.6 (30.9) | 2.5 |
| `marks` | 6.1 | 2.4M marks (1.2M) | 9 | 19.2 (12.8) | 3.6 |
| `rows` | 5.1 | 11 reads | 99 | 5.5 (5.4) | 0.4 |
| Other stages, sockets, HTTP and the runtime | 3.5 | | | 29.5 (22.2) | 0.1 |

## What stands in the way

| What | The measurement | The next step |
|---|---|---|
| A query costs a fifth more | Entries rose by two fifths and marks doubled, in a sample of 64. The fixes of recall change both | Find which kinds pay, and whether they gain. [H951](bugs/H951-plain-searches-scan-more-cells.md) may be a part |
| Two zones have hardly enough cores for that | Without the third, the survivors' machines were about 85% busy. The manual's rule asks for 233 cores at 97 ms, and there were 189 | Lower the cost, or size by the rule |
| One full node fails a query ([H454](bugs/H454-a-lost-zone-at-a-billion-rows.md)) | Four of 42 nodes refused all 14,300 calls, and 14,500 queries were refused. In the next minute one node refused 8,700. So the other owner hardly ever took such a call, and the work on the query's other calls was lost | Move a full node's calls to the other owners before it refuses, and ask those even if they have a queue |
| The refill lasts longer ([H371](bugs/H371-empty-nodes-slow-queries.md)) | The returning zone used 7, 9 and 15 cores in its first three minutes, so the survivors stayed full | Copy first what relieves the fullest nodes |
