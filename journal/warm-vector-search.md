# The CPU of a warm vector search

**Part of the code that this entry describes has been deleted.** See [the directory of cells](directory-of-cells.md) and [the cost of a cell](cost-of-a-cell.md).

## The problem

The vector search and the intersection before it were 40% of the nodes' CPU for the typical query, nearly all of it waiting
for memory.

A throwaway program replayed the reference queries on the 10M-row index, as three nodes with five segments each. It ran the
old and the new code by turns, and took the thread's CPU time, on an Intel Xeon VM under a load average of 50. Over the three
nodes, a typical query ranks 2,178 cells, compares 1,110 centroids, scans 239 cells with 1,643 matches, and reads 129 blocks
of the second layer.

## What helped

CPU ms a query, as the mean of two runs of 60 queries. Cells, reads and recall are the same in every column.

| Query | Before | New code | Huge pages | Both |
|---|---|---|---|---|
| Typical | 2.7 | 2.2 | 1.9 | 1.4 |
| Only a vector | 3.0 | 2.8 | 1.6 | 1.5 |
| Anti-correlated | 5.2 | 4.3 | 3.5 | 2.9 |
| Prompt | 14.6 | 13.8 | 10.3 | 9.7 |

- **Huge pages** gave the most, and were found last. After the other changes, the hottest instruction was a prefetch, which
  waits only for the translation of its address. End to end they took the typical query from 11.1 and 10.5 CPU ms to 8.2 and
  9.6, and in a later build from 10.3 and 10.5 to 8.7 and 10.3, with 70% of the heap in huge pages. So the gain there is noisy.
  jemalloc's `thp` option cannot change at run time, and an idle node must stay small. So the allocator always asks, the
  process forbids them at its start, and a node allows them when it takes up 250,000 rows.
- **A sparse row set has an index** of one bit a word. Finding a word was a search that depended on the one before.
- **The cells with a match** cost a step for each word of the set, and no longer one for each cell.
- **First layers are cached 256 to an entry.** Such a shelf fills by the cell and weighs what it holds, so a miss reads no more
  than before. But it is evicted whole, which was not measured with a memory cache too small for the first layers.

## What did not

| Idea | Result |
|---|---|
| Scan the first 12 cells before any second layer is read | 127 reads for 129. They are nearly all needed at the final cut too. |
| Compare fewer centroids where few cells match | 927 for 1,110, and no time that could be measured. |
| Triple each node's tolerance, since three share the query | 180 cells for 239 and about 6% of the time, at a recall of 0.998. It is also unsound: a time window puts all matches on one node. |
| Share the cut between the nodes | Not built. One node with all segments scans 137 cells and reads 56 blocks, and saves about a quarter of the time. A further round of calls would take that back. |

The reads of the second layer are the largest part that is left: about a fifth of a typical search, and 1,552 reads for a prompt.
