# B156: `--wait` ends on one machine's trouble

**Found by** a model tester, after bfd5146d.

**How it showed.** `index alter --wait` exited with 1 if the planner's `TMPDIR` was full, although a healthy indexer served the new index 3 to 4 s later.

**Cause.** A planner recorded its machine's trouble as the index's error when it stepped down. The same held for a store or a catalog that only this machine could not reach.

**Fix.** It records such trouble only when it steps down over the same definition for the second time. The lease has then come back to it, so no other indexer has done better.

**Cost.** If all indexers have the trouble, `index status` shows it one lease later. The log and `lakepin_indexer_errors_total` show it as early as before.

**Test.** `test_waiting_for_an_alter_outlasts_one_indexers_full_disk`.
