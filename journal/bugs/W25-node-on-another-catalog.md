# W25: one node on another catalog made the others serve deleted rows

**Found by** a model tester of the operator's tools, at release 0.3.0.

**How it showed.** After a move of the catalog, with one of five nodes still at the old address, the others answered with deleted rows. A node on a clone made them serve the clone's tags.

**Cause.** A node believed any watcher that had the same table UUID and index folder, which every copy of a catalog has.

**Fix.** A report names its catalog's address and the latest metadata files that its node saw appear. A node believes it if the address is its own, or if it saw one of those files appear too, which no copy can show.
Until then it reads the catalog itself, every 5 s and whenever the report differs from what it knows. Comparing addresses alone would have made all nodes poll a catalog that has several. Comparing the handover's marks would have missed a clone without an indexer.

**Twins.** Watchers, stand-ins and the look-up of named snapshots all use the one check. The list of tables is only a hint, and calls name objects that never change.

**Later.** A server whose address is spelled the same passed for the catalog, until [W145](W145-failover-of-rest-or-hive.md).

**Cost.** Reports are some 300 bytes longer. Nodes with different addresses cannot stand in for each other until they have seen one commit, so the tests that count watchers, and `test_no_isolated_node_answers_from_the_past`, now make one first.
That test failed without it. Its node, with an address of its own and no commit seen, knows exactly what a node on a clone knows whose catalog is down, so it has to refuse.

**Tests.** `tests/changes/test_mixed_catalogs.py`, and that in `crates/query/src/follow/source.rs`.
