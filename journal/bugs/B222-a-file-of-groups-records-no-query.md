# B222: the docs said that a Parquet file of groups records its query

**Found by** a model tester, at f4522167.

**How it showed.** `--repeat` refused such a file with "it records no query". It does the same for the file of a batch.

**Cause.** `docs/cli.md` said of every Parquet file what holds for the hits of one query.

**Fix.** Only the docs changed. A repeat proves itself by comparing each hit's file, position and score, and groups have none of those. To repeat them would be a new feature of both clients.

**Test.** `test_a_file_of_groups_or_of_a_batch_records_only_its_snapshot` in `tests/test_snapshots_read.py` holds the command to what the docs now say. The command did that before too.
