# W201: a lost name changed its words when it was kept again

**Found by** a model tester, at ba7b423d.

**How it showed.** After `keep`, an alter with `--stem`, the loss of the tag and another `keep`, 100 hits became 300.

**Cause.** A kept name's note counted only for a tag that bore its mark. The first fix also consulted it while the tag was missing, so the words still changed once a restore or an engine had set a plain tag.

**Fix.** [The note holds for any tag of that name on that snapshot](../kept-names.md), until the name is released. Queries and `keep` find it in the same way.

**Twins.** A tag that an engine moves away and back has its first definition again. A release on a copy that borrows the index, or at an address that is not bound, is refused, since it would end the original's note.

**Tests.** Two in `tests/changes/test_reused_tags.py`, two in `test_engine_tags.py`, and the model in `tag_histories.rs`, which no longer asks the code what to expect.
