# B134: `to_pandas()` failed for a list of UUIDs

**Found by** a model tester.

**How it showed.** It raised PyArrow's error.

**Cause.** PyArrow cannot convert an extension type within a list, a map or a struct.

**Fix.** Such a column is converted to Python's objects.

**Cost.** That is slower, for those columns only.

**Tests.** `test_pandas_gets_uuids_within_lists_and_structs` in `tests/client/test_mining.py`.
