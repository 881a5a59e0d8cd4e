# L381: an old Trino's snapshot that expires unseen suspends nothing (open)

**Found by** a model tester, at 7467272a. It saw the commits, and no loss.

**How it shows.** While no indexer runs, an old Trino writes, and its snapshot expires. The next indexer commits, which can set off [L60](L60-commits-make-old-trino-lose-rows.md). The consent was false in that case, but the manual promises its suspension.

**Cause.** `Consent::objection` judges only retained snapshots.

**A likely fix.** Before its first commit, a planner also judges the snapshots that only the table's earlier metadata files show. Beyond those files, the table reads the same with that Trino and without.

**Test.** `tests/catalogs/test_consent_forgotten.py`, which is expected to fail.
