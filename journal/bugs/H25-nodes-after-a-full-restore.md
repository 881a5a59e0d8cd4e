# H25: after catalog and bucket were restored, running nodes refused

**Found by** a model tester, at release 0.3.0.

**How it showed.** Both were put back from one backup while the nodes ran. The nodes refused every query until the table's next commit.

**Cause.** They kept the lost state for its higher generation. The restarted planner found a whole and current state, and had no reason to write.

**Fix.** A process writes the state once when it first becomes the planner, which gives it a new generation.

**Twins.** [H24](H24-older-state-and-slow-clock.md).

**Cost.** One write for each index and start of an indexer.

**Test.** `a_planner_that_starts_on_a_restored_file_overtakes_what_nodes_remember` in `crates/version/tests/protocol/scenarios/deleting.rs`.
