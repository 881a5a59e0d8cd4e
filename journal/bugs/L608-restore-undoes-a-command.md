# L608: restore undoes a command

**Found by** a model tester, in release 0.6.0.

**How it showed.** A restore of `_lakepin` went back over two alters. The next `drop` or `alter` exited with 0, and a running indexer then undid it.

**Cause.** The restore had set the revision back, so the indexer took its own higher one for the later decision.

**Fix.** [Decisions name their predecessors](../decisions.md), and a copy wins only if it follows the registry's. An alter that changes nothing is a decision too.

**Cost.** Format 8.

**Tests.** The first in `tests/changes/test_restored_indexes.py`, and `restore_histories.rs` in the protocol's simulation.
