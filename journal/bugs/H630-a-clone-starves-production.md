# H630: a clone starves production

**Found by** a model tester, in release 0.6.0.

**How it showed.** After a restart of production's indexer, a clone's indexer can starve production.

It is open.
