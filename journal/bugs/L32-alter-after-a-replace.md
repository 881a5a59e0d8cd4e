# L32: an alter after a replace ended a moved index

**Found by** a model tester, in the fix of [L26](L26-replace-ends-the-index.md). No release had it.

**How it showed.** While no indexer ran, a table was replaced and its index altered. After a move of the catalog, the index was then gone for good. Without a move, a registered backup took it.

**Cause.** A table counted as reset only if it had no property of lakepin's, and the alter's own mark was one.

**Fix.** The marks of alters do not count there.

**Test.** `a_moved_index_can_be_altered_straight_after_a_replace`.
