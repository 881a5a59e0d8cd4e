# B63: an alter forgets a column that a restore has undone (open)

**Found by** a model that tested the fixes, on SQLite. No fix has been tried.

**How it shows.** If a restore of the catalog has undone an indexed column and another has got its field id, the next `index alter` forgets it, so it is not indexed when it is added again.

**Cause.** `dropped_columns` and `inheriting` count a field as dropped only if the schema lacks its id, and not if [that id is void](W65-reused-field-id-after-a-restore.md).

**Test.** `an_alter_leaves_a_column_whose_id_is_void` in `crates/version`, which is expected to panic.
