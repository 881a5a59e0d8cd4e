# W920: `since` read a column that a restore had undone

**Found by** a model tester's fuzzer, at 79f52bf0. Release 0.6.0 has it too.

**How it showed.** A column with a default was added and indexed. The catalog was restored, and a column without a default took its field id. `since` an older snapshot then gave 0 rows where 10 were new, and 90 where none was.

**Cause.** The older snapshot kept the version that was made under the lost schema. `since` rightly took the column for null there, but left it to the segments to lack it.

**Fix.** The earlier filter names a column that no segment has in place of each that was null. A key, a text or a vector of such a column is refused if the earlier version holds its id.

**Test.** `test_a_column_that_a_restore_has_undone_was_null` in `tests/changes/test_since_after_trouble.py`.
