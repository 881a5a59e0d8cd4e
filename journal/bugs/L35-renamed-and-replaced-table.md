# L35: a renamed and replaced table loses its index (open)

**Found by** a model that tested the fixes, on SQLite. No fix has been tried.

**How it shows.** A table that is renamed, gets more commits than its metadata log holds and is then replaced, all while no indexer runs, loses its index, and its kept snapshots can no longer be searched.

**Cause.** An index of another name must rest on a commit that the metadata log still holds. The fix of [W69](W69-replaced-table-takes-a-copys-index.md) brought that rule.

**Test.** `a_renamed_table_keeps_its_index_through_many_commits_and_a_replace` in `crates/version`, which is expected to panic.
