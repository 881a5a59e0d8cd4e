# L15: `index drop` stranded a kept snapshot without a word

**Found by** a model tester, at release 0.3.0.

**How it showed.** `main` was rolled back to a snapshot from before the index, which was then kept. Its tag was searchable, but `keep --list` denied that, and `index drop` went ahead.

**Cause.** Both judged by the snapshot's age, although any snapshot that has been the head has a version.

**Fix.** Both resolve the tag as a query does.

**Twins.** `keep` itself already did so.

**Cost.** They may read the log.

**Test.** `test_a_drop_spares_a_kept_snapshot_from_before_the_index` in `tests/changes/test_restores.py`.
