# H54: a table that is restored and then renamed was refused as a copy

**Found by** the property test in `scenarios/twins.rs`, and shown only in the simulated catalog.

**How it showed.** A table is restored from a backup that lacks commits which the index has seen, and is renamed before an indexer has followed. It then has no index, until it has its earlier name again and an indexer has caught up.

**Cause.** An index passes to a new name only if that table has every commit that the index has seen. This one looks exactly like an outdated copy whose original is gone.

**The proof that fell.** It was first held that following such a table would give a backup the index whenever its original is registered anew, or has moved to another catalog. A model tester pointed out that the order of the claims to the lease is lakepin's own choice.

**Fix.** The only table that an index serves borrows it. Its indexers plan under an address of their own, which is never bound and has the last claim. All that protects an index from a clone then applies: no rename is recorded, and the original's versions are set aside. They also make no commit.
What they index does not count as the newest snapshot, or the borrower would become the heir at the next look.

**Cost.** A backup whose original is gone goes on being indexed.

**Tests.** `test_a_restored_and_renamed_table_is_indexed_until_the_original_returns` and `an_outdated_table_that_is_alone_is_indexed_until_the_original_returns`.
