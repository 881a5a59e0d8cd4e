# W385: running nodes stayed on a lost index

**Found by** [a model tester](../checking-the-consent-again.md), at 7467272a.

**How it showed.** Without commits, `_lakepin` was lost while no indexer ran, and the index was created again with stemmed words. Running nodes went on answering by the old words, and refused with `index_behind` after the next commit. With one of two nodes restarted, both mostly gave `store_unavailable`, which was not traced apart.

**Cause.** What a process knows of its index stands in for what the registry has lost. That took the table's name from the new index. With commits, the table's stamp had decided.

**Fix.** It stands in only while the table has no other index. So a running process chooses the index that a new one would.

**Twins.** Indexers follow an index by the same code, so one that was paused through the loss no longer writes the old index back over the new one. A model that had not written the fix added a test of that.

**Test.** `tests/changes/test_lost_index.py`.
