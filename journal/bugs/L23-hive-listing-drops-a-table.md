# L23: a table that Hive failed to show counted as gone

**Found by** reading the code, and shown on the metastore's stand-in.

**How it showed.** A table was renamed, and the metastore then failed for it. `index orphans --delete` removed its index.

**Cause.** The listing left out each table whose entry gave an error, with a warning, and still counted as complete. Discovery forgot such a table too.

**Fix.** That table is asked for once more by itself. Unless the metastore then says that it is gone or no Iceberg table, it is listed, and its load fails like that of any other.

**Cost.** While any entry of the metastore fails, whatever its kind, `index orphans` refuses. Under an access policy it [closes other teams' tables](S2-failed-look-opens-rows.md), as any table does that cannot be loaded.

**Test.** `test_a_renamed_table_that_a_metastore_fails_to_show_keeps_its_index` in `tests/changes/test_orphans.py`.
