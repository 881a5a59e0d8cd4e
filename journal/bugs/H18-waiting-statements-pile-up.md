# H18: a lock on `iceberg_tables` made lakepin use up PostgreSQL's connections

**Found by** a model tester, with a migration that stayed open.

**How it showed.** After 28 s, seven processes held 96 connections, and the server refused everybody.

**Cause.** lakepin dropped its socket after 8 s. A server process that waits for a lock does not notice that, and the pool opened another.

**Fix.** Each statement comes with a `lock_timeout` and a `statement_timeout` of 7 s, so the server gives up first. They are `SET LOCAL` in the same message, and so leave nothing behind a pooler.
The swap and the locked retry share them.

**Cost.** None.

**Test.** `test_statements_that_wait_for_a_lock_do_not_pile_up_in_postgres` in `tests/catalogs/test_locks.py`.
