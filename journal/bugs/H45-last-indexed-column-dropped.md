# H45: dropping the only indexed column stopped the table

**Found by** a model tester of the operator's tools. Release 0.3.0 has it too.

**How it showed.** After the drop and one append, the index was failing with a message that blamed the data file, and all queries got 503.

**Cause.** A segment's builder took the number of rows from the columns, and had none.

**Fix.** The indexer gives it the number. Deletes, rewrites, `verify` and a column that comes back were tried on such an index. It costs nothing.

**Test.** `test_a_table_that_drops_its_only_indexed_column_stays_searchable` in `tests/changes/test_schemas.py`.
