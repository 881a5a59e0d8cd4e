# L35: a renamed and replaced table lost its index

**Found by** a model that tested the fixes, on SQLite. No release had it.

**How it showed.** A table was renamed, got more commits than its metadata log holds and was then replaced, all while no indexer ran. It lost its index, and its kept snapshots could no longer be searched.

**Cause.** Since the fix of [W69](W69-replaced-table-takes-a-copys-index.md), an index of another name had to rest on a commit that the log still held.

**Fix.** The guard names the index, as [W71](W71-promoted-copy-takes-the-old-index.md) tells. On a table without a guard, `index create` with the same definition brings the index back.

**Test.** `a_renamed_table_keeps_its_index_through_many_commits_and_a_replace`. Its first form was wrong: that catalog showed the table under every name, so no fix could have passed it.
