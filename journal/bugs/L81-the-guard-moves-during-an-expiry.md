# L81: the guard moves during an expiry, which then deletes live files

**Found by** a model tester, at 4bd9173f, with Trino 434 on Iceberg's REST catalog.

**How it showed.** A commit of a healthy indexer came a second late. The table lost 75 of 150 rows, on four tables in six.

**Cause.** The guard moved to a snapshot that was no longer the head, and that a running expiry had chosen. A REST server removes such a snapshot with its new tags. That left `main` alone, and [L80](L80-expiry-deletes-live-files-after-our-last-tag.md) followed.
On the other catalogs, Java's expiry loses its swap and looks at the refs again.

**Fix.** A guard moves only [with the consent](../commits-by-consent.md) that every engine uses Iceberg 1.10 or later, whose expiry does no harm when it leaves one ref.
`index commits off` moves nothing: it puts its two tags on the guard's own snapshot, and leaves every pin and anchor.

**What is left** is a limit: a false consent can cost rows. An expiry records no library version, and its start leaves no trace.

**Tests.** `test_by_default_no_command_and_no_indexer_changes_the_table` and `test_off_makes_one_commit_that_moves_and_frees_nothing`, in `tests/catalogs/test_consent.py`.

## What failed before

This code is deleted.

1. The commit asserted that the guard's snapshot was still the head, and otherwise left the old one pinned for the hold. A slower expiry outlasted that pin.
2. One endless tag, an *anchor*, stayed on a snapshot that had had a ref ever since it was made. That needed to know whether the head had been staged or rolled back to, and a second expiry can cut that from the snapshot log.
3. Heads of unknown past got an anchor too. That kept one snapshot for good where `main` follows branches ([B228](B228-an-anchor-stays-where-main-follows-branches.md)), and still missed a return to the newest snapshot in two moves.
4. A table's first guard has no safe snapshot to go on. Making it wait for the head was undone, since a model tester's busy table behind a slow catalog was then never served.
