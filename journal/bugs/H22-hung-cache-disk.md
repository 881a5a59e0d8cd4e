# H22: one node's hung cache disk failed the other nodes' heavy queries

**Found by** a model tester of the core, at release 0.3.0.

**How it showed.** With reads of one of four nodes' disk hanging, half of the queries to the other three failed.

**Cause.** A query waited for the disk without a limit. The node answered pings, and only light calls are sent twice.

**Fix.** A read that makes no progress for a second counts as a miss. Until it ends, the cache says that it holds nothing, so the node reads the store.

**Twins.** Writes already had a bounded queue, and a tester found that hung writes fail no query.

**Cost.** The blocks that were being read are forgotten. A disk that is overloaded for a second sends reads to the store.

**Tests.** That in `crates/cluster/src/cache/watchdog.rs`. A real hung disk takes root and a cgroup, which the suite does not have.
