# W27: trust in another catalog address never ends

**Found by** a model that tested the fix of W25.

**How it showed.** Nodes named one catalog by two addresses. After one address was pointed at a copy, nodes on the right catalog answered a tag with the old catalog's snapshot.

**Cause.** Once two addresses have shown the same commit, a node never compares them again (`follow/source.rs`).

**Still open.** No fix has been tried. The trust could lapse, and be renewed by a look at the node's own catalog.

**Test.** `tests/changes/test_failover.py`, which must fail.
