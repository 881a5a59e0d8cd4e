# H134: Another query's stall gets healthy segments skipped

**Some code or tests that this entry names have since been deleted or renamed.**

**Found by** a model tester, at 163d7f14. H108's fix caused it.

**How it shows.** Beside a stalled read of another table, 13 of 16 searches with `allow_partial` ended at half of their deadline. `skipped` named the segments.

**Cause.** `await_stall` asks for the oldest read of the whole node.

**Fix.** A node knows the searches of each stage, and for how long each has waited for reads without getting one. A stage yields only once all its searches on all nodes have stalled or are silent.
So neither another query's stall nor its own ends a search that is computing, and a paused node whose backup has answered ends nothing. A search that only computes no longer blames the store in its error.

**Cost.** Later stages have less time if healthy segments take long. Nodes tell each other more, so their protocol has a new number.
Reads are shared between queries, so the node does not know whose read has stalled. Searches that get not one read for half of a stage's time count as stalled if any read has been unanswered for that long, or for a second.

**Tests.** `test_another_querys_stalled_read_gets_no_segment_skipped_early`, which fails on the earlier build. H108's test now demands a full page, and that only the stalled segment is skipped. The tester's script passes.
