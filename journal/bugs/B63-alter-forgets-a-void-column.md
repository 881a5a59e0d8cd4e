# B63: an alter forgot a column that a restore had undone

**Found by** a model that tested the fixes, on SQLite. No release had it.

**How it showed.** A restore of the catalog undid an indexed column, and another got its field id. The next `index alter` forgot the first, so it was not indexed when it was added again.

**Cause.** `dropped_columns` and `inheriting` count a field as dropped only if the schema lacks its id, and not if [that id is void](W65-reused-field-id-after-a-restore.md).

**Fix.** A void field gets an id that no schema has, and is from then on an ordinary dropped column. The special step in its line, and the special case in the comparison of definitions, are gone.

**Twin.** One id could not stand for the lost column and for the new one, so an alter that added the new one forgot the lost one too.

**Cost.** None.

**Tests.** `an_alter_leaves_a_column_whose_id_is_void` and the next one in `crates/version/src/stored/definition/follow/tests.rs`.
