# B78: two first writers on an empty PostgreSQL catalog failed

**Found by** a run of the whole test suite, in which two tests set up the same empty database.

**How it showed.** `sandbox write` failed with a duplicate key in `pg_type`, if another process created the catalog's own tables at that moment. Nothing was lost, and no other command creates them.

**Cause.** PostgreSQL's `CREATE TABLE IF NOT EXISTS` does not see a table whose creation is not committed yet. It waits for that commit, and then fails.

**Fix.** The statement is sent once more, and then finds the table. It costs nothing.

**Test.** `test_two_first_writers_can_set_up_a_postgres_catalog_at_once` in `tests/catalogs/test_locks.py`.
