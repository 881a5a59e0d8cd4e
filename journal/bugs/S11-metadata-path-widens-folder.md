# S11: one property widened a table's own folder

**Found by** a model that tested the fixes of S1 to S8.

**How it showed.** With `write.metadata.path` set to the bucket's `metadata`, any Parquet file of the bucket was served.

**Cause.** The own folder was taken from the place of the metadata file, which a writer chooses, and all that lay under it was the table's.

**Fix.** The folder gives rows only if it is also the table's `location`. A writer chooses that too, so it then gives only its `data/`, unless it bears the table's name or lies in its namespace's folder.
The name is the one thing that no commit can change.

**What lost.** Fixing the folder when the index is created. A writer can declare an index by setting its property, and the record stands in for a missing state file, so it could fix any folder anew.

**Twins.** Setting the `location` to the bucket or to a private folder opened the same files, and is closed. What remains of S1 is that a table which is created at or moved to a folder gets the `data/` there,
or all of it if the table is named like it. Without a policy, nothing tells that from an honest table.

**Cost.** A table in a folder of an unrelated name needs `--allow-location` for files outside `data/`.

**Tests.** `test_a_path_for_metadata_does_not_widen_a_tables_folder` and `test_no_commit_to_an_indexed_table_gets_other_files_served` in `tests/test_confinement.py`, and the test in `crates/lake/src/storage/own_folder.rs`.
