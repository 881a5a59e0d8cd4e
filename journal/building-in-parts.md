# Building the largest tree and segment within an indexer's memory

## The tree

At 30 billion rows of 768 dimensions, the tree has 3.1M groups, and its sample takes 60 to 90 GB. One task with 4 GiB could train only 230,000 groups.

| Option | Verdict |
|---|---|
| Train the regions, and then each region's groups alone | Not built. A region is the mean of hundreds of scenes, so the cells of one scene have different nearest regions, and the scene would be torn apart |
| Train on a slice of the segments in each task | Not built. Scenes recur all through the table, so each task would see a few cells of every scene |
| One task that streams its sample | Not built. The means alone take 5 GB, and the task about nine core-hours |
| One task trains what fits. Further rounds are each a map over segments, a reduce over groups, and a join | Chosen. It is the same algorithm, and a tree that fits one task is trained as before |

The table gives the cells' mean squared distance from their groups, as a multiple of that in a tree that was trained whole. It is from the test in `crates/cells/src/growth.rs`, at 64 dimensions.

| Cells and scenes | After the first task | After eight rounds |
|---|---|---|
| 16,000 and 100 | 2.25 | 1.058 |
| 160,000 and 800 | 2.20 | 1.031 |

Nothing larger has been run. The regions no longer move in those rounds, and each round reads all segments' headers.

The tree's 470 MB were one block, which each task read with one request. They now lie in blocks of 4 MiB, and an indexer keeps the last tree of each column. A query node still holds the groups of all stripes.

## The segment

A build held all its codes, and then a copy of them in the object. So 16M rows of 768 dimensions needed a `--memory` of 45 GiB.

| Option | Verdict |
|---|---|
| Upload in parts while building | Not built. An upload would stay open for minutes, so each killed task would leave parts in the bucket |
| Write cells as their batches end, and move every 256 MiB to a temporary file | Chosen. The store sees what it saw before, and a small segment never touches the disk |

Each row below is one segment of the reference table, with its text and eight filter columns.

| Rows and dimensions | Peak memory |
|---|---|
| 1M of 768 | 1.05 GB |
| 2M of 768 | 1.33 GB |
| 4M of 768 | 1.85 GB |
| 16M of 32 | 4.41 GB |

The slope is 267 bytes a row, which gives 5.1 GB for 16M rows of 768 dimensions. The planner's estimate is 7.7 GB, which fits in half of 16 GiB.

That segment has since been built, by `indexer --memory 16GiB --least-table-rows 30000000000`, in one run on a busy machine. Its 15,999,600 rows lay in 39,999 files, which were hard links to 5,000, so each row occurred eight times.
It took 225 s and 375 CPU s, the indexer peaked at 5.1 GB, and the object has 8.6 GB. A node with `--cache-memory 3GB` was ready after 11 s, and peaked at 3.8 GB.
None of 217 queries failed, and the 82 that were checked against a full scan were right, with a recall of 0.99.

Only the first vector column goes to the file, since each column's cells must lie together.
