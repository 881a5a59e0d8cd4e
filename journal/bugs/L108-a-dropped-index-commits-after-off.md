# L108: a dropped index went on committing after `index commits off`

**Found by** a model tester, before the consent was released. It saw the commits, and no loss.

**How it showed.** After `create --commits`, `drop` and `commits off`, the release of a tag still made a commit, and `bind` brought the index back with commits on. Any such commit can set off [L60](L60-commits-make-old-trino-lose-rows.md) or [L80](L80-expiry-deletes-live-files-after-our-last-tag.md).

**Cause.** `off` was recorded only in the live index, while a dropped one keeps its consent for those two commands.

**Fix.** `off` first withdraws the consent of every dropped index that was bound to this name and address. Since [L382](L382-a-restore-revives-a-dropped-consent.md), a drop that removes the stamp ends the consent by itself.

**Twins.** A restore of `_lakepin` from before `off` brought the consent back. That is [L109](L109-a-restore-brings-the-consent-back.md).
An indexer of 0.5.0 that runs on after `off` puts its guard back, so the first new indexer makes the last commit again. The changelog now says so.

**Test.** `tests/catalogs/test_consent_of_dropped.py`, both of whose cases fail without the fix.
