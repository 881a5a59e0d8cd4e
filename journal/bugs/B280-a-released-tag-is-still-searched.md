# B280: after `off`, a released tag that lakepin had set was still searched

**Found by** [a model tester](../checking-the-consent.md), at ea7cf4a9.

**How it showed.** `keep --release` reported success, but `--ref` was still answered, with the name's own snapshot and words.

**Cause.** A tag's mark goes before the registry's notes, so that a kept name outlasts the loss of `_lakepin`. Without commits, nothing removes the mark.

**Fix.** A release that leaves the tag makes the note of its mark *void*, until the name is kept again. A release that removes the tag does not, so a restore of the catalog still brings back a tag that can be searched.

**Twins.** The same held where the catalog denied the removal, and where the consent was suspended. All go through the one test of whether the tag has gone.

**Test.** `test_a_tag_of_ours_that_is_released_after_off_stays_but_is_not_searched` in `tests/catalogs/test_consent.py`, which fails without the fix.
