# L60: commits make old Trino lose rows

**Found by** a model tester, at 188989c8. It repeated, and passed without its trigger.

**How it shows.** A commit of lakepin's tags can make Trino 434 lose the new files of a statement, so that an `UPDATE` or `optimize` empties the table. The defect matches one that Iceberg's Java library fixed in 1.4.3. Setting `commit.manifest-merge.enabled=false` avoided it in one run.

**Cause.** After 99 inserts, a transaction merges manifests. If it then meets any other commit, Iceberg 1.4.2 applies it again without its new data files, as in apache/iceberg#9227. A lone writer meets no commit but lakepin's. No later Trino was run.

**Fix.** lakepin [commits only by consent](../commits-by-consent.md), which states that every Java engine uses Iceberg 1.10 or later. A later snapshot of an old Trino suspends it.

**What is left** is a limit: a false consent can cost rows. An open transaction leaves no trace in the table, so a table with such a writer's first statement open reads like one without.
`index commits off` makes one commit, at a time that the operator chooses.

**Tests.** `test_by_default_no_command_and_no_indexer_changes_the_table` in `tests/catalogs/test_consent.py`, on six catalogs, and `test_by_default_a_table_that_trino_434_writes_gets_no_commit` on the real Trino.

## What failed before

Release 0.5.0 tried to recognise such writers, and withheld its commits from their tables. That code is deleted. Each step closed a way past the one before:

1. A snapshot with `trino_query_id` and no `iceberg-version` ended the commits. They began again once it had expired, so a weekly `optimize` was not protected.
2. The registry remembered the writer, and commands searched the metadata log for it. `doctor`'s trial commit had been left out.
3. A Java writer that names no engine was known by the key `iceberg.schema` in its manifest list, at one `GET` a snapshot. `keep` and `drop` had been left out, and then [branches](L91-an-old-writer-on-a-branch-is-forgotten.md).
4. Spark's and Flink's writes were exempt, since only `BaseTransaction.applyUpdates` commits an update twice. Their cherry-picks do use it, so a `wap.id` ended the exemption.

None of that could see a writer's first statement. A study also found the defect wider than recorded: by the source, Iceberg 1.0.0 and 1.3.1 have it for delete manifests, when one statement spans two partition specs.

| Way | Why not |
|---|---|
| A commit that does not trigger it | A transaction is applied again whenever the metadata file has changed |
| Set `commit.manifest-merge.enabled=false` ourselves | That commit is a trigger too, and it changes how every engine writes the user's table |
| No commit while the head has enough manifests for a merge | A commit undid half of a `DELETE` on a table with four manifests |
