# L44: a tag from release 0.1.0 lost a column when it was built again

**Some code or tests that this entry names have since been deleted or renamed.**

**Found by** `tests/formats/side_by_side.py`, in some of its runs. No release has the bug.

**How it showed.** Release 0.1.0 kept a snapshot, and an alter then removed a column. Release 0.4.0 recovered the tag's definition, but had not built its version. After the upgrade, a filter on that column was refused for the tag.

**Cause.** The recovered definition has the column's id and no name. The fix of W65 doubts a column that has none of its known names, which held here because there were none.

**Fix.** A column without any known name is followed by its id.

**Tests.** `a_column_whose_declared_name_is_unknown_is_followed_by_its_id` and `test_a_rebuild_that_the_previous_release_has_begun_is_finished`.
