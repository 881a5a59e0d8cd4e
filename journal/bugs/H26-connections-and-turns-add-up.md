# H26: idle nodes held all of PostgreSQL's connections, and turns on SQLite added up

**Found by** a model tester.

**How it showed.** Forty nodes with twenty idle tables held 96 connections, and no writer could connect. On SQLite, six busy tables with slow storage made writers fail with "database is locked".

**Cause.** Both limits were set for one table. Each node's pool grew to four and used them in turn, so none was ever idle. SQLite's lock covers every table, and two turns in a row outlast a writer's 5 s.

**Fix.** A process reads on one connection, and changes have a pool of their own that is empty when idle. On SQLite, the [children that hold the lock](H7-lakepin-stops-the-writers.md) queue by a lock on the catalog's folder,
which each keeps for as long again as its turn took. That holds across processes.

**Limit.** A cluster still takes one connection for each node that watches a table. Near `max_connections` it needs a pooler, which [now works](L2-pooler-drops-table.md).

**Cost.** One process's reads of the catalog no longer overlap. With many busy tables on SQLite, a version waits longer for its tags.

**Tests.** The last two in `tests/catalogs/test_locks.py`.
