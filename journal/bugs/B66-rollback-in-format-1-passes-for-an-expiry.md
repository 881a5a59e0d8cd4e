# B66: in Iceberg format 1, a rollback passed for an expiry

**Found by** a model tester, once, as a lead.

**How it showed.** While no indexer ran, a table got two snapshots and was rolled back, and the first of the two expired. `at_least` on the second got 410 at once, and 409 after an indexer had started.

**Cause.** Format 2 shows by its sequence numbers that such a snapshot is no ancestor of the head. Format 1 has none, so only the snapshot's own line shows it, and the expiry had cut that.
The query waited for an indexer only if the head's line was still to be traced.

**Fix.** Where the two have no sequence numbers, it also waits until the snapshot's own line is traced.

**Cost.** Without indexers, such a query waits until its deadline and gets `index_behind`. If the earlier metadata files are gone, it still ends with 410, as the docs say.

**Test.** `test_at_least_blames_a_rollback_whose_line_expired_unseen` in `tests/changes/test_history.py`.
