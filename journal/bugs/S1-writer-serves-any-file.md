# S1: by default, a table's writer could have any Parquet file served

**Found by** reading the docs, which admitted it. A model tester then wrote a script.

**How it showed.** A manifest entry with a path, a size and a row count made lakepin index and serve any Parquet file of the table's bucket, or of the whole file system.

**Cause.** Without `--allow-location` or a policy, a table's scope was its bucket. Nodes compared a version's files with the scope only under a policy.

**Fix.** The default scope is the table's own folder, and nodes always compare, so an index from before the upgrade shows no such file either. The refusal names the file and the flag.

An `--index-location` in the table's bucket had to be given only to `index create`, and a stored index must go on opening. So the scope has two purposes. Rows come only from the
table's own, vended and allowed folders. Other files may also lie in index folders, which without a policy include any folder of the bucket whose name holds the table's UUID.

**Twins.** An `--index-location` around the tables and a symbolic link opened the same files, and are closed with S4. Whoever may choose a table's folder still gets what lies under it,
which no setting of ours can tell from an honest choice. A hard link needs the right to read its target.

**Cost.** Tables with imported files, a write path or an earlier location need `--allow-location`, which is an upgrade step. A node judges each list of files once, by parsing each location.
Each use of a local file resolves its links first.

**Tests.** `test_by_default_a_table_serves_no_file_outside_its_folder` in `tests/test_confinement.py`, and `crates/lake/tests/lake/confinement.rs`, whose two tests of the old default now assert the new one.
The tests in `tests/changes`, Spark's import and the replay of Spark's fixtures rely on files elsewhere, and now allow them.
