# L382: a restore brings back the consent of a dropped index

**Found by** a model tester, at 7467272a. It saw the commits, and no loss.

**How it showed.** A backup of `_lakepin` holds a dropped index that had the consent. After `index commits off` and a restore, `bind` stamps the table and its indexers commit, and `keep --release` removes a tag.

**Cause.** [The rule of L109](L109-a-restore-brings-the-consent-back.md) held only for live indexes, because a drop removed the stamp and [kept the consent](L108-a-dropped-index-commits-after-off.md).

**Fix.** The rule holds for dropped indexes too: their consent counts only while the table bears a stamp. So a drop can make its own last commit, also when it is repeated after an interruption, and that commit ends the consent.
`bind` then brings the index back without commits, until `index commits on`.

The price is that `keep --release` no longer removes a tag after a drop. It refuses as it does after `off`, and says how an engine removes a last tag safely ([L80](L80-expiry-deletes-live-files-after-our-last-tag.md)). `--remove-guard` is the operator's own order, and needs no consent.

`off` still withdraws the consent of dropped indexes in the registry, since it may fail to remove the stamp, and a later index may set another.

**Test.** `tests/catalogs/test_consent_forgotten.py`, whose case was an expected failure before the fix. `test_last_tag.py` has the refusal.

A model that had not written the change read its tests. Four in `test_last_tag.py` now lose lakepin's tags by an engine, in place of a drop, and keep their assertions but for one. That left no test of the notice that a release leaves a guard, or of a release after an interrupted drop. `test_a_release_after_an_interrupted_drop_leaves_a_guard_and_tells_of_it` now has both.
