# W145: after a failover, nodes served deleted rows as fresh

**Found by** a model tester.

**How it showed.** The catalog's address moved and the old server stayed up. A node still answered from it after 331 s. A node on the new server also served deleted rows after 70 s if its peers were on the old one
([W25](W25-node-on-another-catalog.md)), and so did one that could not reach the new server ([W27](W27-trust-outlives-failover.md)).

**Cause.** Only PostgreSQL's connections had a greatest age. A node believed any peer whose address was spelled like its own, and went on believing other addresses for as long as its own reads failed.

**Fix.** No connection to a REST catalog, Glue or Hive is used after 20 s. And a peer's word counts only as far as the node's own last read bears it out (`follow/knowledge/source.rs`):

- The peer must have seen the metadata file of that read, at whatever address.
- Its proof holds no later than that read, since the catalogs may have parted right afterwards. So no proof ever has to be taken back, and a read every 20 s is enough.
- For `ref` and `as_of`, the node reads the table once a watcher has answered. It takes that answer only if both have the same file, and otherwise looks the snapshot up itself.

A peer that lacks the file but has not read since is merely behind, and sends nobody to the catalog. A node tries its own read again only if some peer has got through since, so a stalled catalog gets no crowd.

**What lost.** If only a node's own reads counted, every node would fetch the metadata and the state after each commit. Without the cap on proofs, each would have to read every 4 s.

**Cost in requests.** Each node loads each table three times a minute, which is 50 loads a second for a table at 1,000 nodes, beside the watchers' 15. If the table has changed, a SQL catalog, Glue or Hive also costs a read of its metadata file.
A query with `ref` or `as_of` takes one more load, one after the other, which a node's concurrent queries share. Nodes at different addresses now read less, since they did so every 4 s.

**Cost in availability.** One node that has the catalog no longer keeps the others fresh. A node that alone has lost it refuses `ref` and `as_of` at once, is not ready after 40 s without a read, and refuses the newest snapshot after 55 s.
It still serves `exact`, `max_staleness_ms` and its share of other nodes' queries. In an outage of the whole catalog, a node that is no watcher refuses up to 20 s sooner.

**What stays.** A node whose own address leads to the old server answers by that. Since [W219](W219-a-lost-commit-that-no-node-knew-of.md), no other node serves the commits that are made there.

**Tests.** `test_a_node_follows_the_address_of_a_rest_catalog_to_another_server`, and the last two in `tests/changes/test_failover.py`.
Two tests demanded that a node without its catalog answer, which is the bug. `test_no_isolated_node_answers_from_the_past` and `test_named_snapshots_are_found_while_the_catalog_hangs_for_one_watcher` now demand its refusal, and the answers that remain.
