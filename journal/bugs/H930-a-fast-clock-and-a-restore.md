# H930: after a fast clock, a restore made nodes refuse without end

**Found by** a model tester, in release 0.6.0.

**How it showed.** An indexer's clock was an hour ahead for one commit. Later `_lakepin` was restored. Running nodes ignored every new version and gave `index_behind`, while `index status` said `current`. A node that was restarted took the old state from its peers.

**Cause.** Nodes drop a state whose generation is below one that they know. A planner passed the generations that a restore had lost only by its clock, which an earlier clock had outrun. [H24](H24-older-state-and-slow-clock.md) is the twin with a slow clock.

**Fix.** A node that sees the generation go back reads the state file, and if that has a lower one, leaves its own in the indexers' folder. The planner then passes it. So a clock only saves a round trip, and no clock can be wrong enough to matter.

**Options that lost.** Nodes could take a lower generation after a while, but then each of the comparisons between peers needs an order of its own, and a file that is put back by mistake would be served. A bound on the clock needs a clock that can be trusted.

**Cost.** Until the planner has answered, such a node makes a read and two writes every 5 s. The query role may write them already.

**Test.** `test_nodes_follow_a_restored_index_after_a_clock_that_was_ahead` in `tests/changes/test_restored_indexes.py`.
