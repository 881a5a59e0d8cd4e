# H763: survivors fail queries after most nodes are killed

**Found by** a model tester, in release 0.6.0.

**How it showed.** After most nodes are killed at once, the rest fail queries for about ten seconds.

**Cause.** A route has a few nodes only. If all are dead, the query fails until gossip removes them, although the coordinator could read the store. 14 of 16 nodes were killed.

It is open. `test_a_survivor_answers_when_all_owners_are_dead` in `tests/test_open_outages.py` is expected to fail.
