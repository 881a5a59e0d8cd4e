# B76: a table is listed once for each spelling (open)

**Found by** a model tester, with H51.

**How it shows.** On Hive, after a search of `robots.Frames`, `/v1/tables` lists it beside `robots.frames`. Answers are right, but every node follows the table once more for each spelling.

**Cause.** A node opens a table under the client's spelling, and its peers take their tables from one another's lists.

**Why it is open.** No fix was tried. Most nodes never list the catalog, so they do not know a table's own name. Refusing other spellings would break programs that use them. Mapping them to one name touches cursors and the policy's check, both of which use the client's spelling.

**Test.** `test_a_table_is_listed_once` in `tests/catalogs/test_spellings.py`, which is expected to fail.
