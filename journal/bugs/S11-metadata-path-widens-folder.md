# S11: one property widens a table's own folder

**Found by** a model that tested the fixes of S1 to S8.

**How it showed.** With `write.metadata.path` set to the bucket's `metadata`, any Parquet file of the bucket was served.

**Cause.** The own folder is taken from the place of the metadata file, which a writer chooses.

**Still open.** No fix has been tried. The table's `location` is no better witness, since writers choose that too. The folder could be fixed when the index is created.

**Test.** `test_a_path_for_metadata_does_not_widen_a_tables_folder` in `tests/test_confinement.py`, which must fail.
