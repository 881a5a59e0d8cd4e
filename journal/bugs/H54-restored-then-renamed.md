# H54: a table that is restored and then renamed was refused as a copy

**Found by** the property test in `scenarios/twins.rs`, and shown only in the simulated catalog.

**How it showed.** A table is restored from a backup that lacks commits which the index has seen, and is renamed before an indexer has followed. It then has no index, until it has its earlier name again and an indexer has caught up.

**Cause.** An index passes to a new name only if that table has every commit that the index has seen. This one looks exactly like an outdated copy whose original is gone.

**The attempt to refute that** was made by a model that wrote none of the registry. Indexers could follow the only stamped table without binding the index to it, so that an original which is registered anew gets it back.
But the original may have moved to another catalog, and left a backup behind. The old catalog's indexers have the better claim to the lease. They would follow the backup for good, commit to it, and stop the indexing of the real table. So the proof stands.

**The safest behaviour.** By [the registry](../../docs/versions.md#which-index-a-table-has), such a table is served for the snapshots that are indexed, and gets no commit. `index bind` resumes the indexing without a rebuild. The README states that as a limit.

**A model tester tried again to refute the proof.** It falls on paper, since the order of the claims to the lease is lakepin's own choice. Indexers could follow the only stamped table with the last claim, without a commit and without recording a rename, as those of a clone at another address nearly do.
An original that is registered anew or has moved to another catalog would then take the index back. The price is that a backup whose original is gone goes on being indexed. That was not built.

**Test.** `test_a_table_that_is_restored_and_renamed_is_served_and_bind_resumes_indexing`.
