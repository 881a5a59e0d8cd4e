# B59: the repair of one version ended the repeats of another

**Found by** a model that tested the fix of B45.

**How it showed.** A column was added, an export was kept, a decimal's scale grew, and a writer appended. `--repeat` was then refused for good.

**Cause.** The snapshot's latest version lacked the decimal as written, so it was built again with the snapshot's own schema. Such a fallback replaced every version that a tag kept of that snapshot, also a sound one with a later schema.

**Fix.** A publication names the versions that it repairs, and a fallback replaces only those.

**Left open.** An export that is kept *after* the scale grew rests on the very version that is repaired. Its tag would need both versions, which is the open part of B45.

**Test.** `test_an_answer_that_was_kept_before_a_scale_grew_can_be_repeated` in `tests/test_odd_tables.py`.
