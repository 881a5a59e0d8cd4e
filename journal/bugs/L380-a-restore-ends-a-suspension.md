# L380: a restore or a loss of `_lakepin` ends a suspension (open)

**Found by** a model tester, at 7467272a. It saw the commits, and no loss.

**How it shows.** An old Trino writes to a table that has the consent, which suspends that. Its snapshot expires, and then an earlier `_lakepin` is put back, or the folder is lost. The next indexer commits again, which can set off [L60](L60-commits-make-old-trino-lose-rows.md).

**Cause.** Only the registry records a suspension, since making one must not commit. The table's stamp and record still show the consent, and only retained snapshots are judged.

**A likely fix** is that of [L381](L381-an-unseen-snapshot-suspends-nothing.md).

**Test.** `tests/catalogs/test_consent_forgotten.py`, which is expected to fail.
