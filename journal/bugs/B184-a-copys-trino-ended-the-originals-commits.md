# B184: a copy's old Trino ended lakepin's commits to the original

**Found by** a model tester of c9ed847a, at b7e88470.

**How it showed.** An old Trino wrote only to a registered copy with its own index. After the original's next `index bind` or `index create`, it had no pins, and `keep` was refused.

**Cause.** An index inherited L60's note from any index with the table's UUID.

**Fix.** A table that has had an index under its name and address inherits only from those, and from any that outlived them, unless its name leads to a copy. That one may have been its own under another name. The first fix passed over every live one, which a model tester showed to lose the note after a rename.
A table without such an index still inherits from all, since losing the note could cost rows.

**Tests.** The last two in `tests/catalogs/test_fragile_writers.py`. The first fails without the fix, and the second shows that the note outlasts a rename. Its case without a drop failed on the first fix, but the index now follows that rename.
