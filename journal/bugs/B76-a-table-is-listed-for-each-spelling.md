# B76: a table was listed once for each spelling

**Found by** a model tester, with H51.

**How it shows.** On Hive, after a search of `robots.Frames`, `/v1/tables` lists it beside `robots.frames`. Answers are right, but every node follows the table once more for each spelling.

**Cause.** A node opens a table under the client's spelling, and its peers take their tables from one another's lists.

**Fix.** A node follows a table under the name that its index is bound to, and remembers the other spellings. Hive's and Glue's names are folded before they are loaded.
On another catalog, an equal metadata file is not enough, since a copy that differs only in case has one until either is written to. So the node lists the catalog once for each new spelling.
A spelling is refused if the access policy opens it to someone who may not search the table's own name. Cursors are signed with that own name, so they work under every spelling.

**Test.** `test_a_table_is_listed_once` in `tests/catalogs/test_spellings.py`.
