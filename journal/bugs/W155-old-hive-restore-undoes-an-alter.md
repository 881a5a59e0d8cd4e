# W155: on an old Hive, a restore of `_lakepin` undid an alter

**Found by** a model tester, at 188989c8.

**How it showed.** On Hive without HIVE-26882, restoring or losing `_lakepin` silently undid an alter. A count gave 100 for 300.

**Cause.** `create` recorded the first definition in the table, but `alter` skipped its commit there, and no indexer made up for that.

**Fix.** An alter records its definition wherever commands may commit. On such a Hive that takes `risk-late-commits`.

**Test.** `test_where_commands_commit_a_restored_registry_undoes_no_alter`.

## What stays a limit

Without that setting, lakepin makes no commits there. As for any table without commits, `_lakepin` then holds the only copy of a decision. After its restore, every read gets the reply that it would have got had nobody altered the index, so no process can tell.
`docs/catalogs.md` says to repeat the alter. Only a second place for the registry could change that.

The tester's script was run with `risk-late-commits`, and passes with it.

**A model that did not write the proof checked it,** and it stands. A restore can put back each object's earlier version, with its date and its ETag, and then nothing differs for a process that starts afterwards.

| Attempt | Why it fails |
|---|---|
| Refuse every alter where nothing may commit | The same restore undoes a drop and a create, so no definition could ever change |
| Refuse to serve a registry whose date in the store is later than its last write | That sees only a restore by copying, and cannot say whether an alter was lost |
| A second copy in the table's folder | Engines remove unknown files there, lakepin may have no right to write there, and a restore of the bucket takes both |
| The memory of running processes | They already stand in for a lost decision, but none need be running |
