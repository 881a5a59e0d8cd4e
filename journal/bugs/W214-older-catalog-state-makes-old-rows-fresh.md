# W214: a catalog that showed an older state for a while made deleted rows fresh

**Found by** a model tester, at b7e88470.

**How it showed.** The indexer was down, Y had deleted the rows of the indexed X, and queries were rightly refused. The catalog showed a state from before X for 5 s. The node then served X as fresh for 55 s.

**Cause.** Any read with a lower sequence number counted as one from before X's commit, and so proved that X had been the head since.

**Fix.** A read counts with the highest sequence number that the node knew by then, from its earlier reads, from the index's state or from a peer (`follow/knowledge/heads.rs`).

**Cost.** After a real restore, a snapshot is proved only by a read that shows it, until the table has passed its earlier sequence number or the node restarts. So one that was the head only between two reads is not served.

**Test.** `test_a_catalog_that_shows_an_older_state_for_a_while_makes_nothing_fresh`, which failed without the fix.
