# W108: a snapshot that is built again takes its tag's definition

**Found by** a model tester, on real processes.

**How it shows.** The head is kept and the index is altered, so that the snapshot and its tag have different definitions. A commit and a second alter follow, and the index's folder is lost. `exact` on that snapshot then has the tag's definition, in some runs.

**Cause.** This is by reading. The record still lists the tag's version. If its root is known to be lost, its repair is built before the snapshot's own version, and `add_entry` makes it the own one since there is none. The right one cannot replace it, as its definition no longer serves.

**Tests.** `test_a_snapshot_that_is_built_again_does_not_take_its_tags_definition`.
