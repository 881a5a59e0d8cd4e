# A directory of cells

**This entry describes code that has been deleted.** [The directory of cells](directory-of-cells.md) replaced it.

## The problem

From 10M to 100M rows, the CPU of a query may grow at most fourfold. Two of its steps are linear in the table: the pass
over all centroids' signs, and the intersection of the filter's sets. The design expected a level above the cells to win.

## What was tried

The commit "Try a directory of cells" groups each segment's centroids by k-means, about 16 to a group, when it is mounted.
A search ranks the groups by their means, across all of a node's segments. It looks for matches only in the nearest groups,
until it has a given share of all cells, and ranks only those. The next commit takes it back. To repeat a run, check it out:

```sh
LAKEPIN_DIRECTORY_SHARE=0.1 cargo run --release -p lakepin-segment --example vector_recall -- \
  episodes --rows 2000000 --segment-rows 2000000
```

With one segment the directory covers the whole table, which is its best case. Recall@10 of 100 queries:

| Rows | Cells ranked | No filter | 1% of rows | 2% of episodes | `like` | Far query |
|---|---|---|---|---|---|---|
| Episodes | 3% | 0.759 | 0.632 | 0.988 | 0.970 | 0.514 |
| | 10% | 0.912 | 0.840 | 0.988 | 1.000 | 0.750 |
| | 30% | 0.982 | 0.961 | 0.988 | 1.000 | 0.911 |
| | All, by signs | 0.998 | 0.983 | 0.988 | 1.000 | 0.990 |
| Shuffled | 3% | 0.818 | 0.704 | 0.616 | 0.948 | 0.626 |
| | 10% | 0.945 | 0.895 | 0.977 | 0.984 | 0.813 |
| | 30% | 0.975 | 0.995 | 0.989 | 0.999 | 0.965 |
| | All, by signs | 0.978 | 0.995 | 0.989 | 0.999 | 0.980 |

On the reference table of 10M rows in 15 segments, as three nodes would search it, a new frame's vector gave 0.79, 0.94 and
1.00 at those shares, and a prompt 0.71, 0.86 and 0.98 (60 queries each).

A group's mean says little about its best cell: in 256 dimensions the 16 nearest episodes are hardly nearer to each other
than to the rest. At 30%, where recall begins to hold, an unfiltered search of the episodes took 0.54 ms with the directory
and 0.53 ms without. With 2% of the episodes it took 1.4 against 0.5 ms, since asking each cell for a match costs more than
walking the matches. These times are single runs on a busy machine, and the directory's code was not tuned.

## The choice

The flat pass stays. At 44 bytes a cell it already is a second index, 500 times smaller than the cells, and it loses no
recall. What was linear became cheaper instead: see [warm-vector-search.md](warm-vector-search.md).

The flat pass meets the target. On 12 machines of 4 vCPUs, at 800 queries a second of the reference mix, a query took 12.2
CPU ms at 10M rows and 26.9 at 100M, which is 2.2 times (commit 330e3c2, one run of each). Much of the first figure is the
fixed cost of asking 12 nodes, so fewer nodes would show a larger ratio.

Not built: a directory that spans nodes and also lists each cell's terms, so that a query asks only some nodes. It would rank
by the same means. Where a scene holds hundreds of episodes, groups would be tighter than here, and that was not measured.
