# W108: a snapshot that is built again takes its tag's definition

**Found by** a model tester, on real processes.

**How it shows.** The head is kept and the index is altered, so that the snapshot and its tag have different definitions. A commit and a second alter follow, and the index's folder is lost. `exact` on that snapshot then has the tag's definition, in some runs.

**Cause.** This is by reading. The record still lists the tag's version. If its root is known to be lost, its repair is built before the snapshot's own version, and `add_entry` made it the own one since there was none. The right one could not replace it, as its definition no longer served.

**Fix.** Only a current version changes a snapshot's definition. Any other becomes the snapshot's own only if it has the definition of the one that it replaces, or the one that the takeovers give. Otherwise it serves tags alone, and the snapshot's own version is built as a missing one.

**Tests.** `test_a_snapshot_that_is_built_again_does_not_take_its_tags_definition`.
