# S610: restore accepts a folder again

**Found by** a model tester, in release 0.6.0.

**How it showed.** A restore of `_lakepin` undid `index folders --remove`, with commits too and while every process ran. The withdrawn rows were served again.

**Cause.** A change of folders raised no revision, so no indexer wrote it back. The table's record said nothing of folders. A lost `keep` or release had the same cause.

**Fix.** Each folder and each kept name is [a subject of decisions](../decisions.md). Any indexer writes those back, and the record carries withdrawals and releases. It still accepts no folder ([S47](S47-a-table-chose-its-own-folder.md)).

**Twins.** After a lost reply, `--remove` found its own work done and failed. It now judges by the list that it first read.

**The limit.** Without commits and without a running indexer, nothing is left of the withdrawal. The manual says to repeat it before nodes start.

**Cost.** With commits, one more commit for each change of folders.

**Tests.** `test_a_withdrawn_folder_stays_withdrawn` in `tests/changes/test_restored_indexes.py`, and the first three in `restores.rs`.
