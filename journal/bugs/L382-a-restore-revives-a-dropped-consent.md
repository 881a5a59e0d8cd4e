# L382: a restore brings back the consent of a dropped index (open)

**Found by** a model tester, at 7467272a. It saw the commits, and no loss.

**How it shows.** A backup of `_lakepin` holds a dropped index that had the consent. After `index commits off` and a restore, `bind` stamps the table and its indexers commit, and `keep --release` removes a tag.

**Cause.** [The rule of L109](L109-a-restore-brings-the-consent-back.md) holds only for live indexes, because a drop removes the stamp and [keeps the consent](L108-a-dropped-index-commits-after-off.md).

**A likely fix.** A drop ends the consent once its own last commit is made.

**Test.** `tests/catalogs/test_consent_forgotten.py`, which is expected to fail.
