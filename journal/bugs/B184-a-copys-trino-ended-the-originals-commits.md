# B184: a copy's old Trino ended lakepin's commits to the original

**Found by** a model tester of c9ed847a, at b7e88470.

**How it showed.** An old Trino wrote only to a registered copy with its own index. After the original's next `index bind` or `index create`, it had no pins, and `keep` was refused.

**Cause.** An index inherited L60's note from any index with the table's UUID.

**Fix.** A table that has had an index under its name and address inherits only from those, and from any that outlived them, unless its name leads to a copy. That one may have been its own under another name. The first fix passed over every live one, which a model tester showed to lose the note after a rename.
A table without such an index still inherits from all, since losing the note could cost rows.

**Since then,** [commits need a consent](../commits-by-consent.md), which belongs to one index, so no note is inherited. That replaced this fix, and the test that the note outlasts a rename.

**Test.** `test_an_old_trino_in_a_copy_with_its_own_index_suspends_only_that_consent` in `tests/catalogs/test_consent.py`.
