# H54: a table that is restored and then renamed is refused as a copy

**Open.** Found by the property test in `scenarios/twins.rs`, and shown only in the simulated catalog.

**How it shows.** A table is restored from a backup that lacks commits which the index has seen, and is renamed before an indexer has followed. It then has no index, until it has its earlier name again and an indexer has caught up.

**Cause.** An index passes to a new name only if that table has every commit that the index has seen. This one looks exactly like an outdated copy whose original is gone.

**Why it is open.** Letting it have the index would give every outdated copy the index of a renamed original. No fix was tried.

**Test.** `a_table_that_is_restored_and_then_renamed_keeps_its_index`, which is expected to fail, and checks the remedy first.
