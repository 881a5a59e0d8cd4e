# L380: a restore or a loss of `_lakepin` ended a suspension

**Found by** a model tester, at 7467272a. It saw the commits, and no loss.

**How it showed.** An old Trino writes to a table that has the consent, which suspends that. Its snapshot expires, and then an earlier `_lakepin` is put back, or the folder is lost. The next indexer commits again, which can set off [L60](L60-commits-make-old-trino-lose-rows.md).

**Cause.** Only the registry records a suspension, since making one must not commit. The table's stamp and record still showed the consent, and only retained snapshots were judged.

**Fix.** That of [L381](L381-an-unseen-snapshot-suspends-nothing.md), with the same limit. No commit follows a suspension, so the Trino's snapshot always lies in the part of the table's past that the next commit has to judge.

**Test.** `test_a_suspension_outlasts_a_restore` in `tests/catalogs/test_consent_forgotten.py`, which was an expected failure, and now has the loss too.
