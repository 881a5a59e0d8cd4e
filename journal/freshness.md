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

## Not explained

Two of these benchmarks ran at once on a slower machine, each on 16 cores, with one disk. A writer failed in nine of twelve runs,
with either build, and its log was not kept. One run timed out. The one run of d43dee0 that finished, at 256 dimensions, had a
median of 6.0 s and a longest of 23.9 s. The guess is that the SQLite catalog waited for the disk, but that was not checked.

## Overload and resuming

`bench/recovery.py`, one run on 10M rows of 8 dimensions. A first indexing of 19 CPU s was killed after 9, and the next indexer
needed 9 more. Then an indexer with a tenth of a core faced twice its rate for 150 s. Queries were refused with `index_behind`, and with
nothing else, from the 85th second, and were answered again from the 398th.
