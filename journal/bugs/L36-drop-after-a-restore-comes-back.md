# L36: an index that was dropped after a restore comes back (open)

**Found by** a model that tested the fixes, on SQLite. No fix has been tried.

**How it shows.** An index that is dropped after a restore of the catalog, before an indexer has followed that, leaves its files. It comes back with a replace once the metadata log has lost the drop. Remove the files with `index orphans --delete --force`.

**Cause.** The state from before the restore has a later time than the drop, which `GivenUp::binds` takes to mean that the index has gone on since. The fix of [L33](L33-note-of-a-drop.md) brought that rule.

**Test.** `test_an_index_that_was_dropped_after_a_restore_does_not_come_back` in `tests/changes/test_engine_resets.py`, which is expected to fail.
