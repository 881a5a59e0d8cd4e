# W72: an alter on the record of `keep` changes a kept tag (open)

**Found by** a model that tested the fixes, on SQLite. No fix has been tried.

**How it shows.** A tag gets the new definition if it was kept just after a change of the schema, the index's folder is then lost, and `index alter` runs before any indexer does.

**Cause.** Since the fix of B60, `keep` can record a state with no current version. `declare` takes that for an index without versions, and replaces the definition without retiring it.

**Test.** `an_alter_on_the_record_of_keep_spares_the_tags_definition` in `crates/version`, which is expected to panic.
