# W32: a kept tag searched another column after its first was dropped

**Found by** a model that tested the operator's tools.

**How it showed.** The head was kept, and the first of two vector or text columns was dropped before the next write. Queries on the tag that named no column then searched the second.

**Cause.** The head's next version keeps the dropped columns for `exact` and `ref`, and two places put them last. A query's default is the first column that its schema has.

**Fix.** Both places use one function, which keeps the order of both schemas' columns. Versions of earlier releases are mended when they are built again. It costs nothing.

**Test.** `test_a_kept_snapshot_has_its_first_columns_after_they_are_dropped` in `tests/changes/test_kept_readings.py`.
