# L109: a restore of `_lakepin` brings a withdrawn consent back (open)

**Found by** [a model tester](../checking-the-consent.md), at ea7cf4a9. It saw the commits, and no loss.

**How it shows.** After `index commits off`, put back a backup of `_lakepin` from before it. The next indexer stamps the table and moves a guard again. With an old engine, such commits can set off [L60](L60-commits-make-old-trino-lose-rows.md).

**Cause.** Only the registry records `off`.

**A likely fix.** The table shows it too, by its last two tags and the lack of a stamp, so a planner could suspend the consent then. But `commits on` writes the registry before it stamps the table, and a planner must not take that moment for a restore.

**Test.** `tests/catalogs/test_consent_after_a_restore.py`, which is expected to fail.
