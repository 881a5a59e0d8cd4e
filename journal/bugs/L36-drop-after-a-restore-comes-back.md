# L36: an index that was dropped after a restore came back

**Found by** a model that tested the fixes, on SQLite. No release had it.

**How it showed.** An index was dropped after a restore of the catalog, before an indexer had followed that, and so left its files. It came back with a replace once the metadata log had lost the drop.

**Cause.** The state from before the restore had a later time than the drop. The fix of [L33](L33-note-of-a-drop.md) took that to mean that the index had gone on since.

**Fix.** The drop's note holds the state's generation. The index has gone on only if that has risen, or if the table logs the state's commit. A table whose guard still names the index has not had the drop.

**Test.** `test_an_index_that_was_dropped_after_a_restore_does_not_come_back`.
