# L28: a repair stranded a kept snapshot from before the index

**Found by** a model tester of the operator's tools.

**How it showed.** `main` was rolled back to a snapshot from before `index create`, and that was kept. Twelve commits later the index's folder was lost. The tag then got 404 "older than the index" for good.

**Cause.** Only its entry in the log said that this snapshot has a version. The definition does not cover it, so nothing built it again.

**Fix.** The entry of such a tagged snapshot stays in the state and the record, as one with a later schema does since [B31](B31-lost-folder-ends-a-repeat.md). After a loss it is a version with a lost root, which is repaired.

**Cost.** One property for each such snapshot.

**Test.** `test_a_kept_snapshot_from_before_the_index_outlasts_the_whole_folder` in `tests/changes/test_kept_readings.py`.
