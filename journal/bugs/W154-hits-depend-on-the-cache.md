# W154: a vector search's hits depended on the node's cache

**Found by** a model tester, at bfd5146d. Release 0.4.0 has it too.

**How it showed.** The store answered 503 for a shard of the directory of cells. A warm node went on as before. A cold one gave other hits in 15 of 83 answers, with nothing in `skipped`.

**Cause.** Both directories counted as things that only save work. That is true of an exact query. But an approximate search chooses its way by the directory of cells and by the segments that may match, and each way misses other rows. There were four such choices:

- It did without the directory of cells if that failed, or took half of the query's time.
- It asked all segments if a block of a run could not be read.
- It asked more segments if a run's outline had been unreadable when the node opened the version.
- Up to 32 segments, it used the hashes of a key only if they were cached. That took no fault at all.

**Fix.** An approximate search waits for both directories until its deadline, and fails if it cannot read them. With `allow_partial` it goes on as before, and says so in `skipped`. Up to 32 segments, it rules segments out by their bounds alone.

**Cost.** Vector searches are refused while a file of a directory is unreadable, or lost and not yet built again. On a warm node, a vector search with a filter on a scattered key asks up to 32 segments where it asked one. Waiting for the hashes instead would have cost a cold node a fourth wave.

**Tests.** `tests/test_steady_hits.py`, for the first and the last choice.
