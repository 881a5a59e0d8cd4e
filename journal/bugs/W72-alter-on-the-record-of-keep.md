# W72: an alter on the record of `keep` changed a kept tag

**Found by** a model that tested the fixes, on SQLite. No release had it.

**How it showed.** A tag was kept just after a change of the schema. The index's folder was lost, and `index alter` ran before any indexer did. The tag then counted 300 rows, and had counted 100.

**Cause.** Since the fix of B60, `keep` can record a state with no current version. `declare` took that for an index without versions, and replaced the definition without retiring it.

**Fix.** An index has versions if its state lists any. The record always lists that of the last indexed snapshot.

**Twins.** The handover to a new address asked the same question in three places, to decide whether another catalog's objects must be spared. They now use the same test.

**Not taken.** `keep` could record the current version too. Where indexers make no commits, that one would never be brought up to date, and nodes would go back to it after a loss.

**Cost.** None.

**Test.** `an_alter_on_the_record_of_keep_spares_the_tags_definition` in `crates/version`.
