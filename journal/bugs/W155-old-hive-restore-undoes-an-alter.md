# W155: old hive restore undoes an alter (open)

**Found by** a model tester, at 188989c8. It repeated, and passed without its trigger.

**How it shows.** On Hive without HIVE-26882, restoring or losing `_lakepin` silently undoes an alter.

**Cause.** `create` records the first definition in the table, but `alter` skips its commit there. A count gave 100 for 300.

**Test.** It has none yet.
