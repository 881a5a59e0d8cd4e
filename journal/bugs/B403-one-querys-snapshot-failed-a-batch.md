# B403: One query's second snapshot could fail a whole batch

**Found by** a history under faults, with `since` and joins in batches.

**Cause.** Before its first line, a batch waits for a pin on each older snapshot that its queries name. If one of those expired during that wait, the whole batch got `snapshot_expired`. One that had expired a moment earlier failed only its own queries.

**Fix.** That failure is now kept with the snapshot, and only the queries that chose it get it.

**Twins.** `mine` has one query, and is still refused before its stream begins. A snapshot that the batch itself chooses still fails all of it.

**Test.** `test_a_snapshot_that_expires_before_its_pin_fails_only_its_own_query_of_a_batch`.
