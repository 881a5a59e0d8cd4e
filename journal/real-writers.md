# What real writers showed

The crates' own tests write tables through the `iceberg` crate, so they share its view of the format. Tests with
PyIceberg, Spark, Sail and Trino were expected to find trouble with Spark's deletion vectors and Sail's equality
deletes. Neither gave any. Nearly all of it came from PyIceberg.

| Found | Cause | Choice |
|---|---|---|
| `at_least` refused a true ancestor as abandoned | PyIceberg's expiry clears the parent id of the snapshots that remain | Trust our log first, and look a parentless snapshot up in earlier metadata |
| A v1 table could not be indexed on a SQL catalog | The `iceberg` crate drops a v1 table's refs, so the guard never matched | Check tags against the JSON |
| One `add_column` with a default stopped all service | PyIceberg writes initial defaults in v2, and the crate refuses the whole file | Parse such a file as v3, for reading only. Removing the defaults would give wrong rows |
| `overwrite` with the same 4,000 rows wrote 847 kB of index, as much as there was | It commits two snapshots, and the first one is empty | Leave a snapshot that only removes files for later, unless it is the head |
| `exact` could not filter by a column that was dropped later | The snapshot's version had been built again under the new schema | Build it once more under its own, once it is no longer the head |
| A truncated index file was never rebuilt | A short read looked like a failing store | Count it as a loss, and ask for the size when a range is refused |

## The catalog for the engines

Java's `JdbcCatalog` over the Derby that comes with Spark fails, since Derby has no `LIMIT`, and SQLite's driver is a
further system package. So Iceberg's REST handlers run over a `HadoopCatalog`. Tables lie on local files, because the
jar that lets Spark reach S3 is not in the packages that we install.

Spark's `rewrite_position_delete_files` is not tested: Iceberg 1.10.2 fails on it for our table, which has a list column.

## Spark's schema changes do not retry

In one of nine runs of the suite, Spark's third `ALTER TABLE` in a row failed with "Table metadata refresh is required". Our commit for the
first had landed between its load and its commit. Iceberg's transaction then applies its updates again, and a schema update refuses a
newer base. Any other writer's commit does the same, and the manual had wrongly said that Spark retries. Holding our commit back until the
table is quiet was not built: it only moves the moment, and a table under ingest is never quiet. The manual now says to run the statement
again, and the tests do so for this error alone.
