# W33: a kept head lost its dropped columns when the name mapping changed

**Found by** a model that tested the operator's tools.

**How it showed.** On a table with a name mapping, the head was kept, and one commit dropped two columns and added another. Until the next write, the tag refused filters on them, and searched another text column.

**Cause.** A version inherits dropped columns only under an equal mapping, since imported files could otherwise read differently. The step that checks this against the files was taken only for a new snapshot.

**Fix.** That step is also taken when the mapping has changed.

**Twin.** After an alter and a restart of the indexer, the loss was for good, since only versions of the serving definition were checked for missing columns. All are now.

**Cost.** One more transition at such a change, which reads no rows.

**Test.** `test_a_kept_snapshot_has_its_first_columns_after_they_are_dropped[with a name mapping]` in `tests/changes/test_kept_readings.py`.
