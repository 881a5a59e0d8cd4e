# W71: a copy that takes its original's name takes its index too (open)

**Found by** a model that tested the fixes, on SQLite. No fix has been tried.

**How it shows.** A copy with an index of its own that is renamed to its original's name, and is replaced before an indexer has seen that, gets the original's index. Its kept tags then answer by the original's definition, and an original that was only renamed loses its index. So can an original get the index of a copy that had its name for a while.

**Cause.** `unnamed_in` in `version/index/reset.rs` prefers any state that has the table's name, whatever commit it rests on. The fix of [W69](W69-replaced-table-takes-a-copys-index.md) brought that rule. The tester proposes the state whose commit is latest in the metadata log, and the name only if none is logged.

**Test.** `test_a_copy_that_takes_the_originals_name_keeps_its_index_through_a_replace` in `tests/changes/test_engine_resets.py`, which is expected to fail.
