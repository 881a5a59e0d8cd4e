# W36: the rebuild gave a tag of 0.1.0 a later definition

**Found by** a model that tested upgrades.

**How it showed.** A tag was kept under 0.1.0, the index was altered, and under 0.3.0 `main` was once rolled back to the tag. After the upgrade, the tag answered with the altered definition.

**Cause.** Format 1 kept no retired definitions, so a version of the present one may stand in for a lost version of a forgotten one. The rebuild of the snapshot's second version was taken for such a stand-in.

**Fix.** A rebuild stands in for nothing. When the tag's own version is rebuilt, its definition is written into the state, so later repairs need no stand-in either. It costs nothing.

**Test.** `tests/formats/test_forgotten_definitions.py`, on an index that both releases have written.
