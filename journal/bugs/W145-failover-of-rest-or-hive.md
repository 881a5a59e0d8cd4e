# W145: after a failover, nodes served deleted rows as fresh (partly open)

**Found by** a model tester.

**How it showed.** The catalog's address moved and the old server stayed up. A node still answered from it after 331 s.

**Cause.** Only PostgreSQL's connections had a greatest age.

**Fix.** No connection to a REST catalog, Glue or Hive is used after 20 s.

**What is open.** A node believes a peer whose catalog has the same address, even if that leads the peer's new connections to an old server ([W25](W25-node-on-another-catalog.md)). A node that cannot reach its own catalog goes on believing the peers that it last agreed with ([W27](W27-trust-outlives-failover.md)).

No fix of those was built. To distrust its own address, every node would have to read every table every 4 s, which is the load that the watchers exist to prevent.
Rarer reads would need a node to take back a proof of freshness once its own read contradicts a peer's, and to tell that from a peer that is merely slow. A cut-off node sees the same as one whose route alone is down, which is promised to go on.

**Cost.** New connections every 20 s, and on Hive a trial swap on each that commits.

**Tests.** `test_a_node_follows_the_address_of_a_rest_catalog_to_another_server`. `test_no_node_believes_peers_whom_the_same_address_leads_to_an_old_catalog` is expected to fail.
