# Very many data files

## The problem

Thirty billion rows with their frames are about 80 million data files, and 500 more arrive each second. In release 0.4.0 the planner and every node held the list of all files, and each file had an object for
its page map. Extended from runs at 50,000, 200,000 and 600,000 files, that meant 30 to 40 GB on every node, 50 GB and 5.5 minutes for a new planner, and 180 GB for a first indexing or for `verify`.
A listing for clean-up would have taken 100 minutes. With any number of files, each watcher sent a whole root to every node for each version.

## The design

[The format](../docs/index-format.md#data-files) has the result. These were the choices. Only the chosen options were built, so the figures for the others are arithmetic.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where a file's entry lies | In a list beside the segment's row map | In the row map's header. Every cold search and every owner of a run would read it, and a restated file would need a new row map |
| Where page maps lie | In packs that lists name. A merge copies a map if that takes at most 8 KiB, plus 32 bytes for each of its rows in the file | In the list. Removing one file from a segment of 40,000 would write 136 MB, and a compaction that sorts across segments would copy each large map to all of them |
| How clean-up finds packs | A list's small header names them | In the root, which would need counts of references in the planner |
| How a file leads to its segments | Its record names lots, and a merged segment holds its inputs' lots | The record names segments. Each file passes through about four merges, and each would look its record up in about six runs: 12,000 reads a second at 500 files a second |
| How records are stored | The latest 16,384 in the ledger's chunks, and the others in sorted runs that tasks merge | A tree that is copied on write. Hashes scatter, so each new file would rewrite a page |
| The sum that proves coverage | Modulo 2¹²⁸ | Modulo a prime. Errors of under 2⁴⁰ rows a file already cancel with a chance of at most 2⁻⁸⁸ |
| How roots shrink | A watcher compresses a root with the caller's last one as zstd's prefix | A stored base and differences. Clean-up and every reader would have to follow them |
| A first indexing | Transitions to ever longer starts of the list of manifests, with one file for each 8 KiB of `--memory` | Tasks that read ranges of manifests. That is still the better design, but steps needed no new kind of task |
| Format 4 | The planner restores the records from the row maps, as it does for a lost ledger. Lists then name the old page maps, which tasks pack later | A second path through the old counts of deaths, which would not read whole row maps |

Nodes used to judge every file against the table's confines. Now a root names up to 32 folders with an example from each, which every node judges. Whoever searches a segment, or ranks its rows in a run, judges
each of its files. So where a forbidden file hides among more than 32 folders, only the queries that reach its segment are refused.

## Measured

Each figure is one run of `bench/large_lake.py files BINARY --files N --snapshots 5 --seconds 10 --single-commits 2`. Up to four runs shared four cores of a very busy machine, and the new binary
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

## What remains

1. **Runs of keys** still name their files in headers that the planner holds, so its memory grows with the files that equality deletes may reach. It also holds every delete file. Name files by digest there, and put a file's deletes into its record.
2. **Some rare paths hold all files:** a comparison whose old manifests have expired, a lost ledger, the upgrade from format 4, and one commit that adds or restates nearly all files. The removal of a delete file that names
   no single data file reads every manifest. Divide these by ranges of hashes, as `Files::scan` does.
3. **A first indexing** waits for each step's last task, and a step may have fewer segments than there are indexers. A new planner goes through the steps again, and loses the outcomes that it has not asked for within two minutes.
4. **Look-ups** read a block of each run for each new file, and two for each file that loses rows. A filter for each shard and a small cache of blocks would save most of that.
5. **Removing one file** writes its segment's whole list again, which is about 7 MB at 40,000 files. Each version also stores a whole root.
6. **Nodes** copy the narrow columns of whole files, so a file that many segments share is copied by the owners of all. The owners of a run mount the row maps of its segments, which name their files.
   A node that has mounted nothing needs three waves for a row, where it needed two.
7. **`verify`** is one process. Its check of coverage holds 20 bytes a file, but its test of recall holds the list of all files. **Clean-up** is not divided, since a version now has few objects.
8. **Nothing has been run** beyond the sizes above, or with 500 new files a second.
