# H91: Python's own `at_least` failed queries in outages

**Found by** a model tester.

**How it showed.** A client that had searched before was refused in an outage of the catalog or the indexers, while a new one was answered. During an indexer's restart it raised `SnapshotExpired` for a snapshot that its caller had not asked for.

**Cause.** The client sends its last snapshot as a bound, and in an outage a node may be unable to trace that. `_has_left` let its probe's 410 out.

**Fix.** If the bound cannot be proved, the client asks without it, and takes an answer that shows by itself that it does not go back, as W195 describes. With `max_staleness_ms` it tries that first, also for a batch and `mine`. The probe's refusal no longer escapes.

**Cost.** A query on a lagging node may run twice.

**The first minute.** W195's fix brought a part back. An answer told its staleness only beyond 60 s, so until then a later snapshot proved nothing.
A search that names `max_staleness_ms` now always gets `head_age_ms`, and the client names the default when it asks without its bound. `staleness_ms` is unchanged, since programs may take its presence for a warning.
A snapshot that was last proved to be the head before the client saw its own is still refused, since it may be W195's. The time that a client spends pickled does not count as time since then.
The scripts of both testers pass, and so does the second one's for W195.

**Tests.** `test_a_later_snapshot_passes_in_the_first_minute_of_an_outage`, which fails on the earlier build, `test_a_clients_own_bound_fails_nothing_while_the_indexers_are_down` and `test_a_clients_own_bound_needs_neither_the_catalog_nor_its_snapshot` in `tests/test_long_waits.py`.
