# W24: after a SQLite catalog was replaced, nodes served deleted rows as the head

**Found by** a model tester, who restored a backup with `mv`.

**How it showed.** Nodes served an old snapshot for good, and reported no lag.

**Cause.** Pooled connections were never idle, and kept the old file open. Each read of it counted as a proof of freshness.

**Fix.** A SQLite connection serves one statement. A short life would not do, since a connection to the old file takes the new one's journal for its own.

**Twin.** A PostgreSQL address can move while the old server stays up. Connections there now last 20 s, which is within the bound on staleness. That was not run.

**Cost.** Each read opens the file. It was not measured.

**Test.** `test_running_processes_follow_a_sqlite_file_that_is_replaced` in `tests/catalogs/test_addresses.py`.
