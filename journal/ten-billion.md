# Ten billion rows

**[The run](#the-run) built and served the index, but its budget ended before the directory was ready, so the question is still open.**

The plan and the predictions were written before it. **M** marks a figure measured on one busy machine of 32 cores, in one run, and **A** arithmetic from such figures.

[The run on a billion rows](billion-with-marks.md) came later. A query cost twice what was predicted there, and uploads collapsed on the slowest store.
So a trial on twelve machines comes first, each with its true share of 40M rows. It asks what one machine cannot tell: how long each step takes over such a network, and whether a machine's disk and memory hold its share.

## The question

Do 10 billion rows of 64 dimensions in 25 million files bear 800 queries a second with a p99 under 400 ms and none failing, while 200,000 rows a second arrive? Do they when a zone dies, and on 1,000 nodes?
One machine holds a 250th of that table, so it cannot show the fan-out, the directory's recall or the owners' balance at this size.

## The machines

One driver of 8 cores has PostgreSQL, the store of the indexers' work folder, the planner, the ingest and the load. Each of 250 others has 4 cores, 16 GB and 26 GiB of free disk, and runs a store, a gateway, an indexer and a query node.
That is 1,008 cores, so **each minute costs 17 core-hours, and 600 last for 35 minutes.** Nothing can be looked into meanwhile. Chain the steps, and keep the logs for afterwards.

| On each machine | Bytes a row (M, at 40M rows) | GB (A) |
|---|---|---|
| 100,000 Parquet files in Spark's layout, in blocks of 4 KiB, and their manifests | 279 | 11.1 |
| The index: segments 73, fingerprints 16, runs 8, the directory 6.5, page maps and lists 3 | 107 | 4.3 |
| The directory's unmerged levels, until clean-up lists them | About 12 (A) | 0.5 |
| `--cache-disk`. Two copies of all that nodes hold would take 6.7 | | 6.4 |
| All, of 27.9 | | 22.3, which leaves a fifth |

PyIceberg's layout takes 409 bytes a row in files this small, and does not fit. A disk of 32 GiB usually has two million inodes, of which the store takes 110,000.
If `df -B1` shows under 27.5 GB free, take the difference from `--cache-disk`. The caches are 23% of the indexed columns' bytes in memory, page maps included, and 62% on disk, against the reference's 10% and 50%.

An indexer peaks at 5.1 GB (M). A node's 200,000 page maps take about 1.4 GB, and the 34 owners of a stripe hold 2.8 GB more (A).

## The steps

Each line gives the arguments of `bench/fleet.py`. The times assume cores half as fast as the one machine's, since the network takes its share of them.

| | Where | Arguments | Minutes | Ends at |
|---|---|---|---|---|
| 1 | | The machines start | 3.5 | 3.5 |
| 2 | All | `setup --lakepin BINARY --logs LOGS --me NAME --driver driver --writers driver --nodes m{1..250} --stores m{1..250}`, then `store`, then `gateway --work-store http://driver:9401` | 0.7 | |
| 3 | Driver | `catalog SUBNET`, `create --dimensions 64`, `indexer --memory 8GiB --threads 2` | 0.3 | 4.5 |
| 4 | Others | `write --rows 40000000 --file-rows 400 --layout spark --parallel-files 32` | 4 | 8.5 |
| 5 | Driver | `declare`. Its indexer is the only one yet, and so becomes the planner | 0.2 | |
| 6 | Others | `indexer --memory 8GiB --threads 4`. Then `declare --wait` on the driver | 4.3 | 13 |
| 7 | Others | `serve --cache-memory 1200MB --cache-disk 6400MB`. The nodes copy their segments while the tree is trained and filled. Wait until a node's `/v1/tables/robots.frames` has no `uncovered_segments`, and `metrics missing_bytes` is 0 | 6 | 19 |
| 8 | Driver | In the background, `ingest --rate 200000 --duration 9m --file-rows 400 --layout spark --parallel-files 16 --relabel-every 10s`. Send `POST /_reset` to the gateway | | |
| 9 | Driver | In the background, `load --balance --warm-up 20s --duration 60s --check 30 --scanners 250 --scan-folder s3://lake/scan/1` | 1.5 | 20.5 |
| 10 | Driver | The same with `--check 8` and `scan/2`. After 35 s, `kill serve` on every third machine, which is one zone | 1.5 | 22 |
| 11 | All | `kill serve`, and remove `cache0`. Then `setup` again with `--per-machine 4`, and on the others `serve --threads 1 --cache-memory 300MB --cache-disk 1600MB`. Wait as in step 7 | 3.5 | 25.5 |
| 12 | Driver | As step 10 with `scan/3`, but with no kill and without `--balance`, whose checks would be 20,000 a second | 1.5 | 27 |
| 13 | Others | `kill serve indexer`, then `scan --scan-folder s3://lake/scan/1,s3://lake/scan/2,s3://lake/scan/3` | 4.5 | 31.5 |
| 14 | | The loads print their verdicts. Collect the logs | 0.5 | 32 |

That is 540 core-hours, with three minutes to spare. If step 7 ends after minute 22, leave out steps 11 and 12. Name only the folders of loads that have ended, since a scanner waits for all that it is given.
A load prints its times before the scan. A writer that fails can be run again alone, but a scanner that fails ends the check. Do not pass `--compact-every`, which reads all manifests.

## What each step costs

| CPU µs a row, unless it says otherwise (M) | 6M rows, 6 stores | 40M rows, 4 stores | 8M rows, 250 stores and indexers | A machine's share of 10B rows (A) |
|---|---|---|---|---|
| Writing, with stores and gateways | 12.5 | 10.2 | | 410 CPU s |
| The one commit of all writers | 0.4 s | 1.5 s | 0.1 s | 3 s |
| The first indexing, likewise | 9.7 | 9.8 | | 390 CPU s, and 17 GB read |
| Runs and the directory | 1.6 | 1.4 | | 56 CPU s |
| The scan for 567 answers, likewise | | 14.3 | | 490 CPU s for 640 answers |
| For 1,544, after the distances got quicker | | 20.4 | | |
| An append, with 2,500 manifests in the third column | | 0.1 to 0.2 s | 0.1 to 0.2 s | 0.2 s |

The run of 40M rows had the true sizes of files, segments and runs, by `indexer --least-table-rows 10000000000`. Two other runs had the true counts.

- **250 stores, writers and indexers.** The planner never changed by itself. Each indexer held one connection to PostgreSQL, which took a quarter of a core for 1,300 statements a second. So the most are about 1,300, while 1,000 nodes start.
  The work folder's store took a third of a core during ingest, and 1.8 cores with the files of 2,500 tasks.
- **2,528 segments,** with a planner whose memory was so small that each became a level of 128 shards. The planner bore those 340,000 objects in 300 MB.
  Their merge was cut into far more tasks than it will be, and the run was ended before it was done. Each such task took 12 s or more.

## What did not bear the size

| Found by | What | Now |
|---|---|---|
| Reading | A gateway sent each listing and each delete to all stores. 250 indexers would have made over 100,000 requests a second, and waited for the slowest store each time | The work folder lies in one store, and a delete goes to its key's store. Other listings ask each store for 28 keys where they asked for 1,001 |
| Arithmetic | Whole segments by hash would have put 3 GB more on the fullest disk | Their parts are spread. Four stores differed by 5% (M) |
| Reading | Writers committed in turn, each after the last one's metadata | They make one commit |
| Running | A scanner read each column of a small file by itself, and summed its distances without vector instructions | It takes a tenth of the requests |
| Reading | Tasks of exactly 4M rows sent five heartbeats a second, and died after one second's silence. That is 6,000 writes a second | Only tasks of up to 1M rows do |
| Measuring | One task trained the tree: 1.7 CPU s for 40M rows and 29 for 400M (M), so 1,500 or more for 10B, on one machine while all others wait | Beyond 1.5B rows it trains a sixteenth, and many tasks grow that. At 40M rows, 772 answers had a recall of 0.996 with such a tree and 0.995 with a whole one, for 22.3 and 21.3 CPU ms (M) |
| Running | Nodes copied the narrow columns of 100 files a second, which would have gone on for 17 minutes and taken a quarter of their disks | They leave those of many small files in the store |
| Running | Each finished run made a version that waited for its turn, with a whole root. 2,500 took the planner to 3.1 GB | Runs that end together share a version. That was not measured again |

## The predictions

| | Predicted | Target |
|---|---|---|
| Segments, runs, stripes, groups | 2,500, 310, 17 and 1.25M | |
| The index | 1.07 TB | |
| The planner's peak, without its own tasks | Under 1 GB | |
| Wrong answers | None | None |
| Recall | 0.98 for the mix. Prompts and new vectors are the likeliest to miss | 0.95 for each kind |
| CPU a query | 60 to 150 ms. The vector stages grew 3.3 times for ten times the rows, and BM25 asks each run | |
| p50 and p99 | 140 and 300 to 450 ms. They were 125 and 250 at 40M rows, where a tenth of the queries took two waves (M) | p99 under 400 ms |
| Commit to searchable | p99 of 6 to 10 s. It was 3.8 s at 40M rows (M) | 10 s |
| A zone dies | Some fail, and the p99 is over a second for 20 s or more. A few segments have no second copy, and each stripe has only one | None fails |
| 1,000 nodes | 1.5 times the CPU, and a p99 of 400 to 800 ms. A node's disk holds five segments, or one stripe's sets and one segment | p99 under 400 ms |

Step 7 is the least certain. No tree of over 50,000 groups has been trained or searched, and no level of 1,250 inputs has been merged at its true size. Small shards take more bytes for their cells, so that merge may make twice the shards that it needs.
Thirty answers of a kind show a recall of 0.90, but cannot tell 0.94 from 0.96.

## The trial on twelve machines

Commit aab598b0 ran on 480M rows in 1.2M files, on processors without AVX-512. It took 25 core-hours.

| Step | Took |
|---|---|
| Writing | 201 to 241 s on ten machines, and 310 s on two |
| The first indexing | 229 s |
| The directory, and the nodes' copying beside it | 130 s |
| The scan for 410 answers | 186 to 281 s |

At 100 queries and 200,000 new rows a second, a query took 139 to 172 CPU ms, and the p99 was 888 ms at best. One of three loads had 28 timeouts and refusals, and another was cut short. No answer was wrong, and the lowest recall of a kind was 0.977.
The scan of 7,700 cells took 97 ms, the cells 20 and the marks 11. The profile was flat, with 30% in the kernel. That is the cost that was predicted for twenty times the rows.

The trial changed the plan in four ways.

- Every step waited for its slowest machine, and the slowest of 250 is slower than that of twelve. So the machines now take shares of the writing and of the scan until none is left.
- Each machine turned out to have a second volume of 8 GB. The caches move there, with 7.5 GB on disk and 2 GB in memory. Those are 73% and 19% of the indexed columns' bytes, and so **above the reference's 50% and 10%.** With less, a lost zone would leave under one copy.
- The ingest and the load each get a machine of their own.
- **The new prediction is a miss:** 350 to 600 CPU ms a query, a p99 over a second, and failures at 800 queries a second. Each round of a scan calls all 250 nodes, and so waits for the slowest. A load of 200 a second therefore comes first, and gives the answers to check.

## The run

It took 35 minutes and 588 core-hours. Commit 16b98148 has the indexers' code. The binary was a build without link-time optimisation of that change on top of 6f5ea6b5. Every figure is one run.

| Minute | What happened |
|---|---|
| 0 to 4 | The machines started. Hosts took 30% or more of the time of 15 machines, and 55 to 71% of three |
| 4 to 9 | The 25M files were written in 2,500 shares and one commit. No upload collapsed |
| 9 to 11 | **The work folder's store collapsed** under the listings of 241 indexers and 2,500 offers. Its host took half of its time. It moved to another machine, into memory |
| 11 to 14 | **Reads collapsed on the slowest store.** About 1,200 builds, each 128 files ahead, all waited for it. Their requests timed out and were sent again, and it delivered 7 MB a second |
| 14 to 19 | The three slowest stores were copied to other machines, and their machines took no further part. The indexers got a binary that reads a small file in one request |
| 19 to 20 | With 720 builds, **reads collapsed on another store** |
| 20 to 27 | With 230 and then 310 builds, by `--memory 3GiB`, seven segments were built a second. A store gave 25 to 35 MB a second |
| 27 to 28 | All were built, and the listings of 300 idle workers took six cores of their store. **The planner lost its lease.** Its successors had 3 GiB, cut the table into 10,000 tasks, and began again |
| 28 to 29 | A planner with 8 GiB was started by hand. It took up the finished tasks, and published 10B rows in 2,500 segments after 40 s |
| 29 to 33 | 247 nodes copied 1.5 TB in about two minutes. The tree finished six of its eight rounds, at 20 to 38 s each. Ingest began at minute 30 |
| 33 to 35 | The directory would have needed about three more minutes, and the loads and the scan eight. The rest of the 600 core-hours went to 988 nodes instead |

These were measured at 200,000 new rows a second, while the tree was trained and runs were merged. **No answer was checked against a scan.**

| What | Result |
|---|---|
| Look-ups by key, about 50 a second for 15 s | Median 102 ms and p99 278 ms. None of 824 failed |
| BM25 beside them | Median 562 ms and p99 1,866 ms, in 3.2 waves. One of 726 missed its deadline of 5 s |
| Look-ups by key, 200 a second for 22 s, with 83 nodes killed after about 7 s | p99 252 ms, and 453 ms in the worst second. One of 4,356 failed, on a connection to a killed node |
| Commit to searchable in those two loads | Medians of 4.0 and 4.3 s. The slowest of 41 took 9.5 s. A minute earlier, while nodes still copied, they were 12 to 15 s behind, and a first load was given up |
| One typical query, without a directory | 5.2 s and 89 CPU s, for 263,000 cells in 3,682 calls |
| A node's memory | 2.9 to 4.4 GB, with a cache of 2 GB |
| 988 nodes, started together with empty disks | All knew each other within 35 s, and all followed the table within 80 s. Reads of the store failed meanwhile. A load did not end in the 40 s that were left |

### The predictions again

| | Predicted | Measured |
|---|---|---|
| Segments | 2,500 | 2,500 |
| The index without runs and directory | 0.92 TB | 0.92 TB |
| Writing | 4 minutes | 5 |
| The first indexing | 4.3 minutes | 20, of which 8 were of use |
| The planner's peak | Under 1 GB | 2.1 GB, perhaps with tasks of its own |
| Commit to searchable | 6 to 10 s | 9.5 s |
| CPU a query | 60 to 150 ms, and after the trial 350 to 600 | Not measured. The trial refuted the first |

So bytes and counts were predicted well, and times badly.

### Wrong guesses

- **That twelve machines would show how 250 behave.** When every task needs every store, all requests gather at the slowest one. That queue grows with the number of tasks, and past the client's timeout it feeds on itself. Sixty tasks never reached that point.
- **That the three slow machines were the cause.** Moving their data cost five minutes and 80 core-hours, and the next store collapsed at once. The billion rows had taught the same about uploads. Fewer builds should have been tried first, and would have left time for the directory and the loads.
- **That the workers' memory was only their own matter.** Any worker can become the planner, and the planner's memory set the size of a segment.

Another run should start about 100 indexers with equal `--memory`, so that at most 300 builds run, and keep the work folder in memory on a machine of its own. It would then reach the loads by minute 25. Loads and scan need ten more, so a thousand nodes need a run of their own.

## Thirty billion rows

[Later arithmetic](billion-at-the-users-rates.md#thirty-billion-rows) replaces this. It is for 30B rows of 768 dimensions in 80M files, at 800 queries a second. Its CPU time is a guess within a factor of three at best, as the predictions above show.

| | From | Result |
|---|---|---|
| The index | 92 bytes a row at 64 dimensions and 216 at 256, so 550 at 768 | 16 TB |
| The nodes' disks | 2.1 times the index, as at a billion rows | 35 TB |
| Memory beside the caches | About 1.9 GB on each of 247 nodes for 25M files, and 10.5 GB of directory for a billion rows on up to eight owners | 1.5 TB, and up to 2.5 more |
| CPU a query | 88 ms at a billion rows, times the square root of 30, times one to three for the dimensions | 0.5 to 1.5 s |
| Query machines of 16 cores, 128 GB and a local disk | That CPU time at half load | 50 to 150 |
| Their cost | An assumed $1.40 an hour | $50,000 to $150,000 a month |
| The store | 16 TB at $23, and 10.6 reads a query as in the trial | $9,500 a month |

Cores set the number of machines. At the target of 100 ms, memory would, at about 30.
