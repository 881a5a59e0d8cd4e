# H60: a joining node's copies failed queries while the store throttled

**Found by** a model that read release 0.4.0 against S3's limits, and tried it on a stand-in.

**How it showed.** Under a limit of 22 reads a second, of which queries used 12, a fourth node joined three, and 282 of 720 queries failed.

**Cause.** A node mounted 128 headers at once and copied everything from the store, whatever the store answered.

**Fix.** Copies come from peers. The remaining reads start slowly, and rest and slow down at any 503 that the node gets. See [handovers](../handovers.md).

**Cost.** A join takes a second or two longer.

**Tests.** `test_a_node_that_joins_while_the_store_throttles_fails_no_query` in `tests/test_placement.py`, and those in `crates/serving/src/residency/pace.rs`.
