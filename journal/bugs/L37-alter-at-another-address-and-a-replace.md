# L37: a replace undoes an alter through another address (open)

**Found by** a model that tested the fixes, on SQLite. No fix has been tried.

**How it shows.** An `index alter` through another address of the catalog is lost without a warning, if the table is replaced before an indexer has seen it.

**Cause.** Such an alter has only the handover's mark, which the replace removes. The indexers' address then gets the state from before the alter.

**Test.** `an_alter_through_another_address_outlives_a_replace` in `crates/version`, which is expected to panic.
