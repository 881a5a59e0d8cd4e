# L60: commits make old trino lose rows

**Found by** a model tester, at 188989c8. It repeated, and passed without its trigger.

**How it shows.** A commit of lakepin's tags can make Trino 434 lose the new files of a statement, so that an `UPDATE` or `optimize` empties the table. The defect matches one that Iceberg's Java library fixed in 1.4.3. Setting `commit.manifest-merge.enabled=false` avoided it in one run.

**Cause.** After 99 inserts, a transaction merges manifests. If it then meets any other commit, Iceberg 1.4.2 applies it again without its new data files, as in apache/iceberg#9227. A lone writer meets no commit but lakepin's. No later Trino was run.

**Fix.** lakepin makes no commit to a table with a snapshot whose summary has `trino_query_id` and no `iceberg-version`, unless the table merges no manifests or the operator sets `risk-old-trino`.
The footers' `created_by` would name the release, but reading one before each commit needs a file that the same writer wrote and that still exists. The summary is in the metadata that the commit is based on.

**Cost.** Trino releases with the fix that do not yet write `iceberg-version` count too, and so does whatever else writes `trino_query_id`. Their tables have no pins and no `keep` until the setting is given.

**Tests.** `tests/catalogs/test_fragile_writers.py`, and `test_by_default_a_table_that_trino_434_writes_gets_no_commit` on the real Trino. The other test with Trino gives the setting.

## A writer whose snapshots have expired

Commits began again once the last such snapshot had expired, so a weekly `optimize` was not protected.

**Fix.** The registry notes for good that the table has had such a writer, and a later index inherits the note. `index create` and `index bind` also look in the metadata log. So does `doctor`, whose trial commit a model tester found to be left out.

**Cost.** Those two read up to all of the log's files, unless no snapshot has expired. After Trino's upgrade, such a table needs the setting.

**Tests.** `test_an_old_trino_whose_snapshots_have_expired_meets_no_commit` and `test_an_old_trino_is_remembered_when_the_table_has_forgotten_it`.

## A writer that names no engine

**Fix.** Java writes the key `iceberg.schema` into the header of each manifest list. A snapshot counts like an old Trino's if it has that and no `iceberg-version` (`crates/lake/src/old_writers.rs`).
Those with `spark.app.id` or `flink.job-id` do not, unless they are [staged](#spark-and-flink). A planner looks at the new snapshots before each commit.
At first only `create`, `bind` and `doctor` looked, and a model tester lost rows through `keep` and `index drop`. `Catalog::commit` now looks for every command (`test_nor_that_of_a_command_on_an_index_that_has_not_noted_it`).

**Cost.** Every other Java writer before Iceberg 1.6 counts too, such as Spark's compaction, and its table has no pins and no `keep` until the setting is given. Each snapshot of another writer that counts its changed partitions costs a planner one more `GET` before its commit, and again after a restart.

**Tests.** `test_an_old_java_writer_that_names_no_engine_meets_no_commands_commit` and `test_nor_an_indexers` fail on the code before. The test on the real Trino checks the key.

## Spark and Flink

The defect needs an update to be committed twice, since only its first commit empties its list of new manifests. A plain write's retries come before that. In the source of Iceberg 1.4.2, only `BaseTransaction.applyUpdates` commits an update again, and only for a simple transaction. Releases 1.4.0 and 1.4.1 open their transactions in the same files.

| Writer | Transaction | Affected |
|---|---|---|
| Spark's writes, deletes and merges, and Flink's committer | None | No |
| Spark's `CREATE OR REPLACE` and `REPLACE … AS SELECT` | One that replaces the table. A retry sends the same metadata again | No |
| `ALTER TABLE` of the schema, properties or order, in both engines | Simple, but it adds no files | No |
| A cherry-pick that is no fast-forward, such as Spark's `publish_changes` and `cherrypick_snapshot` | Simple, within `SnapshotManager` | Yes |

A cherry-pick's own snapshot names no job, so it ended our commits, but only after the first one had run the risk. This was found by reading, and no Spark was run.

**Fix.** A snapshot with a `wap.id` announces a cherry-pick, so its job's name no longer exempts it.

**Cost.** A table on which Spark before Iceberg 1.6 stages writes has no pins and no `keep` until the setting is given.

**Test.** `test_nor_does_the_cherry_pick_of_a_write_that_an_old_spark_has_staged` fails on the code before.

## What is open

An open transaction leaves no trace in the table. So lakepin cannot know of a writer whose first statement is running, or has ended between the planner's look and its commit. The first cherry-pick from a branch is such a statement. It also misses a writer whose snapshots came and went while no indexer ran.
They lose rows in the same way at any other writer's commit. These ways were weighed, and none was built:

| Way | Why not |
|---|---|
| A commit that does not trigger it | A transaction is applied again whenever the metadata file has changed, and every tag changes it |
| Set `commit.manifest-merge.enabled=false` ourselves | That commit is a trigger too, and it changes how every engine writes the user's table |
| No commit to a table that may merge manifests | Merging is Iceberg's default, so nearly every table would lose its pins and `keep` until its operator gave the setting. That would also switch off the guard where such a Trino does show |
| No commit while the head has enough manifests for a merge | PyIceberg's appends do not merge, so their tables stay in that state. They would lose their pins after 100 commits |

The third would close it, so it is a known issue and no limit. `test_a_writer_that_has_left_no_trace_meets_no_commit_when_it_merges_manifests` is expected to fail.
