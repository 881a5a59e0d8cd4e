# H763: survivors fail queries after most nodes are killed

**Found by** a model tester, in release 0.6.0.

**How it showed.** After most nodes were killed at once, the rest failed queries for about ten seconds.

**Cause.** A route has a few nodes only. If all are dead, the query fails until gossip removes them, although the coordinator could read the store. 14 of 16 nodes were killed.

**Fix.** It went with [the new routing](../one-copy-a-zone.md). The tester's script then had no failure in 160 queries.

**Test.** `tests/test_survivors.py`.
