# B130: `to_iceberg` could not save an infinite time

**Found by** a model tester, at bfd5146d.

**How it showed.** It raised `OverflowError` for a set with a timestamp of `infinity`.

**Cause.** PyIceberg turns a column's bounds into Python's times, which lie in the years 1 to 9999.

**Fix.** `true_statistics` records no bounds for such a column, as for W173.

**Cost.** Engines cannot skip such a file by that column.

**Test.** `test_a_saved_set_keeps_infinite_times` in `tests/client/test_mining.py`.
