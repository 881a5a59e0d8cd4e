# Very many data files

## The problem

Thirty billion rows with their frames are about 80 million data files, and 500 more arrive each second. In release 0.4.0 the planner and every node held the list of all files, and each file had an object for
its page map. Extended from runs at 50,000, 200,000 and 600,000 files, that meant 30 to 40 GB on every node, 50 GB and 5.5 minutes for a new planner, and 180 GB for a first indexing or for `verify`.
A listing for clean-up would have taken 100 minutes. With any number of files, each watcher sent a whole root to every node for each version.

## The design

[The format](#data-files) has the result. These were the choices. Only the chosen options were built, so the figures for the others are arithmetic.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where a file's entry lies | In a list beside the segment's row map | In the row map's header. Every cold search and every owner of a run would read it, and a restated file would need a new row map |
| Where page maps lie | In packs that lists name. A merge copies a map if that takes at most 8 KiB, plus 32 bytes for each of its rows in the file | In the list. Removing one file from a segment of 40,000 would write 136 MB, and a compaction that sorts across segments would copy each large map to all of them |
| How clean-up finds packs | A list's small header names them | In the root, which would need counts of references in the planner |
| How a file leads to its segments | Its record names lots, and a merged segment holds its inputs' lots | The record names segments. Each file passes through about four merges, and each would look its record up in about six runs: 12,000 reads a second at 500 files a second |
| How records are stored | The latest 16,384 in the ledger's chunks, and the others in sorted runs that tasks merge | A tree that is copied on write. Hashes scatter, so each new file would rewrite a page |
| The sum that proves coverage | Modulo 2¹²⁸ | Modulo a prime. Errors of under 2⁴⁰ rows a file already cancel with a chance of at most 2⁻⁸⁸ |
| How roots shrink | A watcher compresses a root with the caller's last one as zstd's prefix | A stored base and differences. Clean-up and every reader would have to follow them |
| Format 4 | The planner restores the records from the row maps. Lists then name the old page maps, which tasks pack later | A second path through the old counts of deaths, which would not read whole row maps |

Nodes used to judge every file against the table's confines. Now a root names up to 32 folders with an example from each, which every node judges. Whoever searches a segment, or ranks its rows in a run, judges
each of its files. So where a forbidden file hides among more than 32 folders, only the queries that reach its segment are refused.

## The first measurements

These are from before the leaps below. Each figure is one run of `bench/large_lake.py files BINARY --files N --snapshots 5 --seconds 10 --single-commits 2`. Up to four runs shared four cores of a very busy machine, and the new binary
was a development build, so CPU times do not compare. Release 0.4.0 was not run again at 600,000 files.

| | 50,000 files | 200,000 | 600,000 | Bytes a further file |
|---|---|---|---|---|
| A new planner's peak, 0.4.0 | 128 MiB | 212 | | 590 |
| The same, now | 81 MiB | 80 | 83 | 4 |
| Until it has a commit served, 0.4.0 | 3.5 s | 4.0 | | |
| The same, now | 3.7 s | 3.6 | 3.6 | |
| An empty node's start, 0.4.0 | 11.7 s | 11.9 | | |
| The same, now | 5.2 s | 5.9 | 6.9 | |
| Its peak by then, 0.4.0 | 155 MiB | 270 | | |
| The same, now | 224 MiB | 363 | 568 | |
| A node's peak once it has mounted its page maps, 0.4.0 | 221 MiB | 487 | | |
| The same, now | 220 MiB | 472 | 712 | 630, from 200,000 on |
| The peak of a first indexing, 0.4.0 | 401 MiB | 780 | | |
| The same, now | 445 MiB | 784 | 1,619 | 2,200 |

The one node owns every segment, so these runs cannot show that other nodes pay nothing. Nor do they show that a first indexing levels off, since its steps took 524,288 files.

With 20,000 files (`upserts --files 20000 --file-rows 20 --delete-files 50`), an upsert of 100 keys each second was searchable with a p99 of 4.1 s. One upsert made the indexer move 7.6 MB.

## Wrong guesses

- The first plan left a segment's list alone when a file went. But a node would then go on copying the columns of an expired file, and a forbidden file would shut its table for good.
- File lists and the ledger were to change in two steps. That needed a stored format in between, so they changed together, and neither was measured alone.

- A first indexing first took steps through ever longer starts of the list of manifests, since that needed no new kind of task. But the planner still held each step's files, each step waited for its last task,
  and a new planner went through all steps again.

## Leaps

The code now calls a leap a `StepwiseChange`.

After that the planner still held all files in several cases. One of them is not rare at all: while 80M files are first indexed, millions more arrive, and the next transition held all of those.
Now any difference that is too large is found by tasks, and applied in steps (`planner/way.rs`). Only the chosen options were built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| A first indexing | One pass of tasks sums up the manifests, and a second indexes ranges of them. The proof of coverage then has sums that the builds did not make | A sliding window in the planner. A thousand tasks under way would be 20M files |
| Where the ranges are cut | Afresh at manifests that their digests choose, about every 16 tasks | Evenly. One rewritten manifest would shift all later tasks, and a new planner could reuse none |
| Finding a large difference | Tasks sort both sides into runs, and compare them shard by shard | A pass for each range of hashes, which is quadratic. All digests in the planner, which takes 1.3 GB and one process's time. Sums by bucket, which all differ after a minute of ingest |
| The order of the steps | Known files by their lots, then new ones by age and partition | By hash. Each step would write every segment's list again, and new segments would mix all days |
| Delete files | Those that name one data file lie in its record | Paging the wide ones too, which was later done for equality deletes. Every engine must hold those, so tables keep them few |
| Which files have keys | A run lists its files by sequence number, in blocks. The ledger has a note for each manifest | A digest for each file in memory. That fits 40 bytes, but a new planner would read 1.6 GB and every manifest. A mark in the record, which costs a scattered read for each file of a merged manifest |
| Very small files | A segment has at most 65,536 | No limit. Ten million files of four rows would make lists of 100 MB |
| Dividing `verify` | Parts that the operator starts, by ranges of segments | Tasks for the indexers. It must work without them, and trusts none of their work |
| Dividing clean-up | Not done. A million files have a few hundred objects | |

Each column below is one run of `bench/many_files.py BINARY --files N`, with one to four indexers, with an optimised build without LTO, on a machine whose load was between 40 and 350 on 32 cores. So times are upper bounds.
In the first indexing the planner has one thread and 2 GiB, and its memory includes the tasks that it runs. Files have four rows, and new ones 400. First indexings and first upserts had a store without delays.

| | 1M files, before the leaps | 100,000 | 1M | 5M |
|---|---|---|---|---|
| The planner's peak in a first indexing | 1,370 MiB | 210 | 507 | 547 |
| The index's size then | | | 1.1 GiB | 6.2 GiB |
| A new planner's peak | 76 MiB | 73 | 68 | 72 |
| Until it has a commit served | 3.3 s | 3.2 | 3.5 | 3.5 |
| The same with an upsert | | 4.2 s | 4.7 | |
| A lone empty node's start | 5.1 s | 1.6 | 6.5 | 5.9 |
| Its peak soon after | 973 MiB | 341 | 1,010 | 2,512 |
| A warm query's waves | 0 | 0 | 0 | 1 |
| The slowest of 21 to 61 commits of 500 files, one a second | 6.4 s | 4.8 | 6.8 | 4.6 |
| The first upsert, which reads all files | A quarter done after 600 s | 68 s | 274 s | |
| A hundred position deletes | | | | 2.1 s |
| A compaction, and an expiry, of 1,000 files | | | | 6.5 and 2.8 s |
| A fifth of the manifests are merged | | | | 4.1 s |
| A fifth of the files expire | | | 73 s | 60 s, in 738 MiB |

From 1M to 5M files, a further file adds 10 bytes to the peak of a first indexing. From 100,000 on it adds 72, because the tasks of so small a table are smaller.
Eight nodes took 517 to 650 MiB each for the million files that took one node 973. Those files were only 19 segments, each with two owners.

The first upserts in the first two columns had the slow store and one indexer of four threads, so their times do not compare with the third.

- The expiry of 200,000 files took 61,000 requests, because files were looked up 16 at a time, however few blocks they lay in. Look-ups now go by blocks. That was not measured again.
- A tiny file costs an indexer about 0.6 ms, half of it in the kernel's switches between threads. A real file's 400 rows cost twenty times as much, so that was left alone.
- The expiry of 1M files began with four steps, and 11 s later began again with two, which is what an indexer with twice the memory would take. So the planner probably lost its lease,
  because a step computes for seconds on the one thread that also sends its heartbeats. That has not been confirmed.
- The first test run found that a leap merges the runs of the ledger that a background merge is still working on. That merge is now dropped when it ends.

## Expiry, keys and equality deletes

Each figure is one run with three indexers of nine threads together, on a machine whose load was between 40 and 270 on 32 cores. Only the chosen options were built.

| Problem | Chosen | Rejected, and why | Before | After |
|---|---|---|---|---|
| The planner went through each expired file | Tasks end the records and return sums. A segment that loses all its weight is dropped unread (`planner/burial.rs`) | Quicker steps in the planner. Any constant ends at some size | 360,000 files in 29 s, with two changes of planner ([H69](bugs/H69-a-busy-planner-loses-its-lease.md)) | 9.4 s with none, and 1M files in 19 s |
| The first upsert read all keys | They are read in the background, if the schema has identifier fields or a delete has used them (`planner/keys/ahead.rs`) | Reading them with each build. A compaction's files are never built, and a key that is named later needs this way anyway | 274 s on 1M files | 6.6 s. The reading took 134 s after the first indexing |
| The planner held all equality deletes | A manifest's outline has their newest sequence number and their partitions, and the manifest is read again for files that they may reach anew | Paging them like the records. They are sought by age and partition, which the manifests already allow | About 450 bytes each | A new planner takes 72 MiB and 3.2 s with 100,000, as it does with none |
| It held all files in an upgrade | Tasks give the segments their lists, and then restore the ledger as if it were lost | Sorting the old lists by hash first. Each task reads all of them, which is bearable for what 0.4.0 could index | | Not measured |

With 20 nodes, each of which had coordinated a query, one that owned nothing peaked at 60 MiB, both for 100,000 files and for 400,000. The fullest had 21,876 files in 155 MiB, and 62,502 in 329.

## Ten million files

The benchmark had been given a named key and larger caches by default, which hid the first upsert's 274 s. It has its earlier defaults again. Each figure is one run of an optimised build without LTO, at a load of 90 to 480 on 32 cores.

| Problem | Chosen | Rejected, and why | Before | After |
|---|---|---|---|---|
| The benchmark's manifests do not repeat the table's schema, so their bounds were ignored, and the first upsert read every file | The types on which all the table's schemas agree | Mending only the benchmark | 68 s on 100,000 files, and 274 on 1M | 4.8 and 7.5 s, with the next two |
| Scattered keys span the table by their delete file's bounds | Where those leave much to read, tasks skip the files that hold none of the keys' values. The others are read in the background | Always going by values. Each upsert would then read further files, until a small table had none left | All files | One for each key. Only a test shows it, since the benchmark deletes one key |
| A small file took two requests, a new thread, and a wake of the builder's threads | One request, a pooled thread, and 512 KiB of rows at a time. The three were not measured apart | Reading a file of up to 256 KiB whole for any scan. One further column would then cost all | 84 CPU s to index 100,000 files, with the store's. 68 s to read all their keys | 27 to 32 CPU s, and 22 s |
| Clean-up deleted in one call, and showed nothing meanwhile | Tasks of 1,000 objects, 16 at a time. `index status` shows their progress | Dividing the listing too. Not every store lists in order, and an object that a part missed would count as lost | | Not timed |

| | 100,000 files | 1M | 10M |
|---|---|---|---|
| A first indexing, and its CPU time | 16 and 32 s | 87 and 314 | 838 and 2,468 |
| The planner's peak in it, with the tasks that it ran | 265 MiB | 575 | 656 |
| The index's size then | 115 MiB | 1,160 | 13,565 |
| A new planner's peak | 77 MiB | 69 | 81 |
| A lone node's peak after its start, and after the ingest | 353 and 567 MiB | 995 and 1,498 | 4,102 and 6,692 |
| A warm query's waves | 0 | 0 | 1 |
| The first upsert, the second, and one with a new planner | 4.8, 2.7 and 4.3 s | 7.5, 3.1 and 6.7 | 26, 11 and 33 |
| A compaction, and an expiry, of 1,000 files | 7.0 and 1.6 s | 6.7 and 2.3 | 9.3 and 2.6 |

The other times are in [the docs](figures-of-0.5.0.md#very-many-data-files). Each run ended with the right count of rows. All steps after the first upsert ran beside the reading of keys, and the run on 1M files had only four cores for its last steps.

From 100,000 to 10M files, a further file adds 41 bytes to the planner's peak, and from 1M on 9. The rest comes from its own tasks, which reach their full size at about 1M files. Nothing was done to shrink those.
At 10M files, the benchmark's one key lies in 1,000 manifests, which each upsert reads until the background has caught up. A new planner did that alone, on one thread.

**"Database is locked"** failed the indexer's history tests now and then. Eight writers and two indexers share one SQLite lock, which is held while a commit syncs the disk, and which no waiter gets in turn.
With 40 or 150 ms added to each sync, a writer waited in vain in both runs. With the writers trying again, both passed. Reads then starved in a full test run, so the tests' catalog now lies in memory, and their reads try again too.

## What remains

1. **Eighty million files have not been run.** Nor have a lost ledger of more than a test's few, or `verify` in several turns. Its test of recall reads 16 files at a time, and a `verify` of 20,000 files had not ended after five minutes.
2. **The planner holds the wide files of positions,** at about 450 bytes each by arithmetic. It holds the equality deletes that one transition needs, and all delete files while it upgrades an index of format 4.
3. **The steps of a leap** run one after another, and later commits wait. A new planner takes them all again. The planner itself writes the lists of restated files. A compaction that spans steps indexes its rows again.
4. **The first upsert by a key that the schema does not name** reads every file that bounds cannot rule out.
5. **Removing one file** writes its segment's whole list again, which is at most about 13 MB. Each version also stores a whole root.
6. **Nodes** copy the narrow columns of whole files, so a file that many segments share is copied by the owners of all. The owners of a run mount the row maps of its segments, which name their files.
   A node that has mounted nothing needs three waves for a row, where it needed two.
7. **Each part of `verify`,** and each turn of 2M files within it, reads all manifests and lists. Its test of recall cannot be divided.

## In detail, as of commit 6fa6e016

### Data files

Each segment has a *file list*, which says of each of its data files what the manifest says, and where the page map lies. It is written again when one of those files goes.
Page maps lie in *packs* of about 32 MiB at most. Each task writes its own, and a merge copies the maps that it needs into new ones.

No merge makes a segment of over 65,536 files.

Each new segment gets a number, its *lot*, and a merged segment holds the lots of its inputs. The ledger's record of a file has its number of live rows and its lots, so no merge changes it.
The delete files that name only that file, such as its deletion vector, lie beside the record. The others are called *wide*.

A row's *weight* is the 128-bit digest of its file. A version is published only if the weights of its segments' live rows and of the ledger's dead rows add up to that of the manifests' rows.
So a row that is lost in one file cannot cancel a row that is doubled in another.

### What the indexers keep in a version

| Object | Holds | Written again |
|---|---|---|
| Chunk of the ledger | Changes to the snapshot's manifests and wide files of positions, to the segments' lots, to the notes on the runs of keys, and to the records of up to 16,384 recent data files. Each manifest comes with its files' lowest sequence number and partitions | A new chunk is merged with those before it that are at most twice its size |
| Run of the ledger | The records of the other data files by the hashes of their locations, in blocks of 128 and shards of about 131,072 at most. Each shard has a Bloom filter of 2 bytes a file | Tasks merge a run with all later ones once those are as large together |
| Run of keys, for [equality deletes](commit-cost.md#equality-deletes) | A list of data files by sequence number, in blocks of 256, then shards of sorted 128-bit entries: 96 bits of a key's hash, and the row's ordinal among those files | Four or more runs of like size merge, and drop the files that are gone |

The notes say which files of each manifest no run of keys holds yet, and which files of each run are gone. So a new planner reads no old manifest.
