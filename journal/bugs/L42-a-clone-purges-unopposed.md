# L42: a clone purged an index beside its running planner

**Found by** [the simulation of commands](../checking-the-registry.md), before any release had it.

**How it showed.** On a catalog without commits, `index drop --purge` in a clone at the same address deleted the files of the original's index, in 5 of 900 seeds.

**Cause.** There were two. The indexer gave up its lease even if its first try to object had failed. And after an interrupted `bind` the registry said that the table bore a stamp, whose absence the indexer then took for its own catalog's drop.

**Fix.** The lease stays unless that try has worked. A drop that finds no stamp says so in the registry.

**Tests.** In `crates/version/tests/protocol`: `an_interrupted_bind_lets_no_clone_purge_an_index_that_has_no_stamp`, and seed 333 of the simulation. Its indexer is a stand-in, so no test covers the first fix in `crates/indexer`.
