# From a commit to its version

## The problem

Commit to searchable should have a p99 of 10 s at 200,000 rows a second, on a table of 100M rows or more, with relabelling,
compaction and expiry going on. On real machines the served snapshot was 4 to 12 s old. Versions are applied in order, so
whatever one step spends there, all later snapshots wait for. Reading the code showed these costs:

| Where | Cost |
|---|---|
| Masking 1,000 rows | The segment's whole row map was decoded, at 24 bytes a row. For over 250,000 rows the task also went through the folder, which is four dependent requests and two polls |
| A compaction of ten files | All fingerprints of each touched segment were read, 128 MB for 8M rows, in one request of 90 MB/s |
| A merge whose inputs changed twice | All its rows were hashed and matched, between two steps |
| A build | Each file was opened only when the last had ended, which is two dependent reads a file |
| A commit of four files | It became two segments, of three files and of one |
| The planner's death | 5 s of silence, then one step to the head, which used none of the tasks that were done |

## Options

| For | Option | Verdict |
|---|---|---|
| Masks and row maps | Work on spans of consecutive rows, and expand only those of the touched files | Chosen. Rows that are all shuffled cost what they did |
| | A row map for each file, or a layer of moves over the old map | Not built: every query would pay for a second look-up |
| Fingerprints | Blocks of 1,024 rows, of which only the needed ones are read | Chosen. It is one wave, and adds 4 bytes a block |
| | Fingerprints by data file, so that matching needs no segment and runs ahead | Not built. It would save the 0.3 s of a remap, and tasks that share a file would each need all of it |
| Rebasing a merge | Compare places, and read fingerprints only where they differ | Chosen. If rows only died, the row map stays, and so do query nodes' copies of it |
| Builds | Open the next file ahead | Chosen |
| | A task for each file | Not built: four times the small segments for every query |
| Takeover | A beat a second and 3 s of silence, then a step for each snapshot since the last version | Chosen. S3 lists times in whole seconds, so a shorter silence could be chance. After an error the planner still goes straight to the head, past a snapshot that cannot be indexed |

## Measured

Where the time goes now, from the planner's debug log at 256 dimensions, on eight cores of a busy machine:

| Step | Seconds |
|---|---|
| Building 200,000 rows | 2.0 to 3.4, and up to 5.7 with the cores overloaded. 150,000 took 0.9 to 1.6 on a quieter run |
| Masking 1,000 rows | 0.06 to 0.18 |
| A remap of 780,000 rows | 0.3 |
| Waiting for our next commit | 0 to 2.3 |
| The commit | 0.2 to 0.7 |

The rest is the reading of the catalog and manifests, and the query nodes' warming up.

`bench/freshness.py --kill-planner --warm-up 5 --seconds 60 --cache-scale 4`, on 60M rows of 8 dimensions in 2,400 files. Everything
ran on eight cores of a busy machine, the builds alternating. With 80 commits a run, the p99 is the longest.

| Build | Median, s | Longest, s |
|---|---|---|
| 232ee13 | 5.8, 6.7, 6.2 | 19.9, 23.2, 22.9 |
| f53ddda | 4.6, 5.4, 5.1 | 10.1, 10.7, 11.1 |

Single runs without a kill: 232ee13 on 100M rows of 8 dimensions had a median of 4.8 s and a longest of 7.4 s. At 256 dimensions,
from 3M rows, d43dee0 had 6.3 and 9.8 s with the machine's load at 60 to 120.

## Where a takeover's seconds went

The runs above still missed. The benchmark kills the planner just as a compaction is committed, which is the worst moment. In the debug
logs of one run at 6642f07, whose longest was 10.3 s, the compaction's snapshot spent them so:

| Step | Seconds |
|---|---|
| Built by the old planner, and waiting for its next commit | 1.7 |
| Silence | 2.7 |
| The new planner reads manifests, roots and file lists | 0.7 |
| It finds the outcomes of the tasks | 0.7 |
| Its first commit took only the one version that was ready, 0.5 s sooner, so the next had to wait | 2.3 |
| Query nodes warm up eleven versions' segments at once | 2.1 |

I had expected tasks that are done again to matter. They hardly did: nearly all had outcomes. Both remaining indexers also led for
1.1 s, since they saw the same silence.

| For | Option | Verdict |
|---|---|---|
| Silence | A file of its own that is written every 200 ms, and a limit of 1 s. Claims on fresh tasks too | Chosen. Writes overlap, so one slow request is no silence. Their lengths differ, since S3 lists whole seconds. It costs five writes a second for the planner and for each claim |
| | The lease itself, five times as often | Not built. A renewal reads and then writes. If those overlapped, two rivals could each read the other's name and both step down |
| | A stand-in that starts to plan at the first doubt, and publishes once it has the lease | Not built. It would save about 0.7 s, but every indexer would do it at once |
| False alarms | 3 s again for 30 s after any pause of 0.7 s | Chosen. A takeover can cost a running merge, and planners that stall on a huge table would oust each other for ever. The price is that a second death within 30 s is found as slowly as before |
| The first commit | Hold it until no version has come for 0.5 s, and for 1 s at most | Built and dropped: 8.5 s in one run. A remap took 0.95 s, so the commit waited and still missed it. Whenever the wait fails, it adds to the gap |
| | Half the gap for the first 6 s | Chosen: 5.8 s in the next run. Query nodes also get smaller steps. It adds two or three commits, after a time with none |
| The base | Read one ancestor, not two | Chosen. It saves two reads of seven |
| | Other indexers keep the manifests parsed | Not built. It would save 0.2 s here, and more on a table of many more files |

`bench/freshness.py --kill-planner --warm-up 5 --cache-scale 4 --cores 0-7`, with the store and the writers on six other cores, and the
builds alternating. Other programs used the rest of the machine.

| Table | Build | Median, s | Longest, s |
|---|---|---|---|
| `--rows 48000000 --dimensions 8 --file-rows 20000 --seconds 60` | 6642f07 | 3.4, 3.3, 3.4 | 9.5, 9.7, 8.2 |
| | de55ebf | 3.3, 3.3, 3.4 | 5.8, 7.3, 6.9 |
| `--rows 2000000 --seconds 40`, at 256 dimensions | 6642f07 | 4.0, 4.3, 4.4 | 8.1, 11.5, 10.4 |
| | de55ebf | 3.8, 4.2, 4.3 | 6.9, 7.4, 6.9 |

No run had a takeover but the intended one. On the large table 11 of 195 appends needed one retry, with either build, and none needed
more. Two earlier runs are left out, with 9.2 s for the old build and 5.6 s for the new: a wrong flag made the writer compact the whole
table, and that never ended. The change has not been measured on real machines.

With `--kill-worker --rows 2000000 --seconds 24 --indexer-threads 2` the longest were 6.7, 5.2 and 5.3 s before, and 6.0, 5.3 and 6.7 s
after. So these runs show no gain from the quicker claims. Whether the killed worker held a fresh task was not checked.

The largest parts are now the silence (1.3 to 1.7 s) and the query nodes' warming up (1.0 to 1.8 s). They copy objects of over 16 MiB
two at a time, which is probably why a step of many segments takes longer.

## A slow disk

Two of these benchmarks once ran at once on a slower machine with one disk. A writer failed in nine of twelve runs, one run timed out,
and the one that finished had a longest of 23.9 s. Those logs were not kept, so the cause can only be inferred. But a preloaded library
that makes every `fsync` sleep brings all three symptoms back (2M rows of 8 dimensions, one run each):

| An `fsync` takes | Build | A writer's commit, s | Ours, s | Longest to searchable, s | Writers |
|---|---|---|---|---|---|
| 100 ms | 6642f07 | 2.2 to 3.8 | 2.0 to 3.7 | 12.1 | The relabeller gave up |
| 300 ms | 6642f07 | up to 36 | 5.9 to 13 | 24.0 | Far behind, and timed out |
| 300 ms | de55ebf | up to 30 | 5.8 to 16 | 24.3 | The same |

The guess that the SQLite catalog waits for the disk was part of it: reads of the catalog did wait for seconds. But the sandbox's
store syncs every object and its folders too, so each write of anyone is slow. An append then takes longer than the second between
appends, `main` moves without a pause, and the relabeller loses ten races in a row. Its error names `main`, which our commits never move.
Nothing here is the indexer's to mend. Keep the benchmark's data in memory or on a quiet disk.

## Overload and resuming

`bench/recovery.py`, one run on 10M rows of 8 dimensions. A first indexing of 19 CPU s was killed after 9, and the next indexer
needed 9 more. Then an indexer with a tenth of a core faced twice its rate for 150 s. Queries were refused with `index_behind`, and with
nothing else, from the 85th second, and were answered again from the 398th.
