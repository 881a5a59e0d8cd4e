# S30: a forged record reached another table's index

**Found by** a model tester, at bfd5146d.

**How it showed.** A writer gave its own table another table's UUID, stamp and record, with a higher revision. If the record said that the index was dropped long ago, the next indexer purged it. If it named the writer's table, that took the index.

**Cause.** A record with a higher revision went before the registry, whichever table held it. A registry in the writer's own folder could name any index's folder too.

**Fix.** A record counts for an index that the registry knows only if the registry gives that index to this table, or binds it to this name. No record tells of a drop. If the registry is lost, the copy in the index's folder takes its place in that test.
A registry speaks only for the indexes that lie beside it, in a folder for its UUID.

**Cost.** A restore of `_lakepin` to before a `bind` can undo that `bind`, if the earlier table is still there. The record of the new table no longer outranks it, since a forged one looks the same. The promise `RecordOutlivesRegistry` of the identity model has that exception.

**Test.** `tests/changes/test_forged_records.py`.
