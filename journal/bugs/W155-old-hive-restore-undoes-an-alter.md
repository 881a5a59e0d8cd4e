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
