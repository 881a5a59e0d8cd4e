# H635: after an alter or a large merge, `since` compared the whole table

**Found by** model testers, in release 0.6.0.

**How it showed.** After `index alter --add-filter` of an unrelated column on 10.2M rows, the ten rows that had come since were `too_large`. So were a few rows after merges of over 10M, which ended followers.

**Cause.** A row counted as written if its segment had another identity. That changes with each supplement, merge and rebuild.

**Fix.** A supplement counts only if the query reads a column that it has indexed anew. Rows of merged or rebuilt segments are told apart by their places: one is old if the earlier version had a live row at the same position of the same data file.
The coordinator finds that from the row maps of the segments that came and went, and keeps the result for later pages. It does so if that is cheaper than to compare the keys, or if those are too many.

| Option | Why not |
|---|---|
| A row is old if its file is | A commit that removes a delete file brings rows back in an old file |
| Each segment records its newest commit | One new row in a merge of 15M old ones makes all of them candidates. It needs a new format |
| The root records when rows last came back | Skipped snapshots are not built from their parents, so the mark can miss a return |
| Compare the keys range by range | It never fails, but takes about eight times as long for each row |

The first fix let a name mapping gain fields. A second tester showed that old rows then have new values, and got 1 new row in place of 2,001. A field whose mapping has changed now counts as indexed anew.

**What is left.** The first query across a merge reads that merge's row maps. Rows that were both compacted and merged since are compared by their keys, as all written rows are.

**Tests.** `tests/test_since_work.py` counts the bytes that nodes send each other.
