# W181: a snapshot that a restore had lost passed for the present head

**Found by** a model tester.

**How it showed.** The catalog was restored to a backup from before `index create`. For 30 s, a node at an address that is not bound answered `max_staleness_ms: 0` and `ref: main` from the lost snapshot.

**Cause.** Such a table may come from a replica that lags, so the follower keeps the later one for a while. The node took that for a new read of the later table.

**Fix.** It counts as a failed read. Queries that need a new one get `catalog_unavailable`, and the others keep their minute.

**Cost.** Those queries are also refused while a replica shows the table from before its index.

**Test.** `test_a_snapshot_that_a_restore_has_lost_is_not_the_present_head` in `tests/changes/test_restores.py`.
