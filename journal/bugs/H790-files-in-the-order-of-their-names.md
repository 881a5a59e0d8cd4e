# H790: a fleet's files were indexed in the order of their names

**Found by** [a run on 36M rows of 768 dimensions](../recall-at-768-dimensions.md), the first on real machines in a fleet's order. Release 0.6.0 sorts files in the same way.

**How it showed.** At 80 queries a second on 120 cores, 59% failed. A search scanned about 230,000 cells and took 0.5 to 2 CPU s. In one process, with the same rows in the order of their arrival, a search of 4M rows scans 400.

**Cause.** The files of one commit, and its manifests, were sorted by their names. The sandbox, Trino and Iceberg's layout for object stores choose those at random.
A file of 25,000 rows has four frames of each of 6,667 videos, so a segment and each of its batches got scattered scraps of each video. Under 16 frames share a cell with other videos, and a search cannot rule such a cell out.

**Fix.** The files of a commit are sorted by their identity partitions, and then by the upper bound of the first timestamp column, which their manifest has. A first indexing cuts each manifest in that order, and takes a commit's manifests in their list's order. A merge reads its segments one after another.

| Option | Why not |
|---|---|
| The order within the manifest | It needs no timestamp, but it is only the order in which a writer's tasks ended |
| The lower bound | One row that comes late moves it |
| A bound that is rounded to the file's span, so that a table which is sorted by something else keeps its names' order | Late rows widen the span. The sandbox's files would tie in groups of 50 |

**Cost and limits.** Where one commit is sorted by another column and its names follow that, neighbouring files no longer share a segment.
The names still decide in a table without a timestamp column, in a later commit of more files than a planner holds, and within one segment that a merge builds again. Segments that are already built stay as they are.

**Test.** `tests/changes/test_order_of_files.py`, where 400 rows in a row lay in five segments and now lie in two at most.

**What a tester found.** A share of a manifest now means other files, but its task has the same name. So an indexer of this commit must not take over from one of an earlier commit with format 8 in the middle of a first indexing or of reading keys, or deleted rows can stay. No release is affected, since their tasks lie in another folder. `verify` shows it.
