# L38: `drop_duplicates` read the old schema after a rename

**Part of the code that this entry describes has been deleted.** [No recipe rewrites a table](../recipes.md) any more.

**Found by** a model tester of the clients.

**How it showed.** A column was renamed to `frame_id`, and no write followed. The recipe failed, or, if another column had had that name, it deleted or doubled a row that it had not counted.

**Cause.** It listed the rows to spare by the names of the head's own schema, and PyIceberg deleted by today's.

**Fix.** It looks up the field id of today's `frame_id` in the head's schema, and asks by that name with that schema's id as the `reading`. Asking with today's schema id is shorter, but would be refused after any change of the schema until the index has seen it. The other recipes pass on an answer's `reading`, or read and write through PyIceberg alone.

**Cost.** None.

**Test.** `test_duplicates_are_dropped_after_a_rename_that_no_write_has_followed` in `tests/client/test_recipes.py`.

**Replaced.** That code and its tests are gone, since the recipes no longer write to a table. See [the recipes](../recipes.md).
