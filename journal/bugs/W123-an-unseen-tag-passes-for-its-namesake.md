# W123: a tag that no indexer saw passes for a later one of its name

**Found by** a model tester, on real processes, while trying to refute the last limit of [definitions](../definitions.md#what-cannot-be-known).

**How it shows.** While no indexer runs, an engine sets a tag, the catalog is backed up, and the tag is removed. The index is altered, and the tag is set again on that snapshot. The backup is restored, and gets more commits than its metadata log holds before an indexer looks. Its tag is then searched with the new definition, although every metadata file is still there. Without the second tag it has the old definition, or is refused if the files are gone. A clone shows the same.

**Cause.** Rule 2 skips the trail when all notes agree with a new tag, unless the table seems restored. A table seems so only while its own log reaches back before the state that was last seen.

**The proof.** The two histories are truly alike only once the files are deleted, and a refusal is then possible. The journal rejected that for its cost after an ordinary outage. But such an outage already gets every tag from before the alter refused, and every later one that no indexer has seen. For a tag from after the last alter, `keep` ends the refusal with the very definition that it had.

**Fix.** Rule 2 no longer applies to an engine's tag on a snapshot that has had two definitions. Such a tag is always traced, and refused if its trail breaks off.

**Tests.** `tests/changes/test_unseen_tags.py`.

**Since then,** [a tag is searched only once it is kept](../kept-names.md), and only at a bound address can it be kept. That replaced this fix.
