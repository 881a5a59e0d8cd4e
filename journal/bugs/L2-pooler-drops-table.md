# L2: behind PgBouncer, a read dropped the user's table

**Found by** a model tester, with PgBouncer in transaction mode and a Java `JdbcCatalog` client that dropped other tables.

**How it showed.** Indexed tables vanished from `iceberg_tables` within seconds, with no fault. PostgreSQL's log showed Java's `DELETE` with our parameters.
Where the clients' settings differed, our statements only failed, with "unnamed prepared statement does not exist".

**Cause.** `sqlx` parses a statement, ends that transaction, and binds the values in the next. The pooler may give the server's connection to another
client in between, whose unnamed statement then takes the place of ours.

**Fix.** Every statement is one simple query with its values in it, so nothing in a session outlives a transaction. The locked retry is an explicit
transaction whose time limit is `SET LOCAL`. Values are quoted in one function for each database. Table names come from query clients, so PostgreSQL gets `E'…'`,
which means the same under any `standard_conforming_strings`, and a name with a NUL is absent without a query.

A transaction around each statement would have kept the parameters. It takes four round trips, and a process that is paused before its `COMMIT` holds the row.

**Twins.** The swap, the lock, the listing and the insert all had the fault, and share the fix. PgBouncer's default settings also refused our start-up parameter
`extra_float_digits`, which is no longer sent. That needed a typed pool for each database in place of `sqlx`'s `Any`.

**Cost.** None was measured. A read takes one round trip fewer.

**Tests.** `tests/catalogs/test_poolers.py` runs the main job through a real PgBouncer beside a client that sends Java's `DELETE`. `a_name_is_never_taken_for_sql`
in `crates/lake/tests/lake/catalogs.rs` tries hostile names on both databases.
