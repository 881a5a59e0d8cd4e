# L60: commits make old trino lose rows

**Found by** a model tester, at 188989c8. It repeated, and passed without its trigger.

**How it shows.** A commit of lakepin's tags can make Trino 434 lose the new files of a statement, so that an `UPDATE` or `optimize` empties the table. The defect matches one that Iceberg's Java library fixed in 1.4.3. Setting `commit.manifest-merge.enabled=false` avoided it in one run.

**Cause.** After 99 inserts, a transaction merges manifests. If it then meets any other commit, Iceberg 1.4.2 applies it again without its new data files, as in apache/iceberg#9227. A lone writer meets no commit but lakepin's. No later Trino was run.

**Fix.** lakepin makes no commit to a table with a snapshot whose summary has `trino_query_id` and no `iceberg-version`, unless the table merges no manifests or the operator sets `risk-old-trino`.
The footers' `created_by` would name the release, but reading one before each commit needs a file that the same writer wrote and that still exists. The summary is in the metadata that the commit is based on.

**Cost.** Trino releases with the fix that do not yet write `iceberg-version` count too, and so does whatever else writes `trino_query_id`. Their tables have no pins and no `keep` until the setting is given.

**What remains.** An open transaction leaves no trace in the table. So lakepin cannot know of a writer whose first statement is running, whose snapshots have all expired, or whose summaries name no engine.
Only making no commit to any table would cover those. They lose rows in the same way at any other writer's commit.

**Tests.** `tests/catalogs/test_fragile_writers.py`, and `test_by_default_a_table_that_trino_434_writes_gets_no_commit` on the real Trino. The other test with Trino gives the setting.
`test_an_old_trino_whose_snapshots_have_expired_meets_no_commit` is expected to fail.
