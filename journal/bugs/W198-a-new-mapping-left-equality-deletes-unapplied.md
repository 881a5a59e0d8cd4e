# W198: deleted rows were served after a name mapping changed their key

**Found by** a model tester, at b7e88470. bfd5146d has it too.

**How it showed.** An imported file had its key under a name that the mapping lacked, and rows were deleted by that key. After a rename or a mended mapping, Spark had 61 rows and lakepin 101. The key was not indexed.

**Cause.** A version was reused if its indexed columns were still read alike. But its masks also depend on how the keys of equality deletes were read.

**Fix.** Those keys are compared too, by their names, defaults and scales.

**Twins.** Another model tester found that it missed a file whose rows were all deleted, since no segment lists that. Such files are now read again when the mapping changes.
The comparison was skipped when a table got its first mapping. That missed a file in which only some columns have field ids.

**Cost.** After a change of the mapping, the planner reads the manifests of equality deletes, and after a first mapping every page map. If a key's values have changed, the index is built again.
An index that is wrong already stays so. `verify` reports it.

**Tests.** Three in `tests/changes/test_lookalikes.py`, which fail without the fix. None changes a key's default or scale.
