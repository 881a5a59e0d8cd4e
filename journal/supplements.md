# A column costs a column

## The problem

In release 0.4.0, `index alter` built a whole new index for any column that it added or changed. A filter column of 3 kB made the indexer read 600 MB of Parquet and write 143 MB.
At 30 billion rows that is over 100 CPU hours, and every node copies its share again.

## The design

A segment, a run and a level each gain a *supplement*: an object with the index of the columns that one alter adds, which overrides whatever they had for those columns.
[The format](../docs/index-format.md#supplements) has the result. Only the chosen options were built, so the figures for the others are arithmetic.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where a new column lies | In one more object for each alter, stored like a segment with the same numbering | An object for each column from the start: ten times the headers for every cold query. A rewritten segment: it copies the vectors' codes, which are most of the index, to the store and to every node |
| What the root says | Each segment's supplements, with the columns that they still serve | A new header that names the old object. It holds the centroids, and nodes would mount them again |
| A run | A further body and a new outline, which is small | Runs that each cover some columns. Every filter would then combine sets of segments in different numberings |
| A level | A supplement for each shard. Each segment first says which of its cells hold each term and label, and tasks then deal those sets among the shards | Each shard's task reads the segments: 500 shards times 2,000 headers at full size. Sets by segment and cell, joined at query time: a stripe would pay for the whole table |
| When the work is done | Beside the served version, in rounds, and the definition then changes in one step | In the pipeline, segment by segment. A root would need two definitions at once, and `--stem` two parts for one field |
| Rows that move meanwhile | A supplement is made again if its segment has a new row map | Keeping it. The old definition matches rows without the new column, so a relabelled row moves and would keep its old value |
| Fingerprints | A further object for each new field, in which a block lists its distinct hashes once | New fingerprints for the segment: 16 bytes a row for a constant column. None at all: a compaction could not tell that a label has changed |
| Text that outgrows a segment's memory | The whole index is built anew, in smaller segments | Splitting that segment. If one is too large then nearly all are, and splitting reads the vectors anyway |

A supplement's task names no mask, so deletes change neither its name nor its result, and a new planner finds the outcomes of the last.

## What removing a column leaves

Removing a column drops the supplements that serve no other, and reads and writes nothing. A column that a segment was built with stays in it until a merge, and its hash stays in the rows' fingerprints.
So the next compaction indexes those rows again, as it did before. If the column is added again, the old hash cannot be taken out. A row whose new value is null would then pass for one with
the old value, so the added hashes get an offset that matches nothing.

## Found on the way

- The owners of a stripe followed from the definition's id. So every alter, even one that only removed a column, moved the whole directory of cells to other nodes.
- Nodes keep counts and BM25's statistics under the name of a segment's mask. That name now includes the supplements, or stemming would have left old statistics in place.
- A run still numbers the segments that have gone. It learns nothing of their new columns, so its new outline gives them random names, and it can never cover them again.
