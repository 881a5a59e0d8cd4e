# W217: a node misses a rollback if the commits after it have expired too (open)

**Found by** a model, while fixing [W216](W216-a-rollback-behind-erased-parents.md).

**How it shows.** No indexer runs. Between two reads of a node, writers roll X back, append twice, and expire the first of those commits. `max_staleness_ms` still gets X, with its true age, until an indexer runs. In a table of format 1, W216's history is enough.

**Cause.** The table's metadata is the same as after two appends on X and that expiry.

**Why nodes do not refuse.** Any ordinary expiry during an outage of the indexers would then end the queries that `max_staleness_ms` is for. `test_a_clients_own_bound_fails_nothing_while_the_indexers_are_down` demands their answers.

**Likely fix.** A node traces the gap in the earlier metadata files, as `LinkSearch` does for the indexers, beside its reads of the table. It refuses until that is done. This has not been tried.

**Test.** `test_a_rollback_is_known_although_an_expiry_has_erased_the_parents[2]` is expected to fail.
