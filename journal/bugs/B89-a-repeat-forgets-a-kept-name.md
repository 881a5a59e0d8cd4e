# B89: a repeat does not use the kept name of a subquery's table

**Found by** a model tester. It is open.

**How it shows.** `lakepin search --keep NAME` exports with a subquery. An alter then removes one of the subquery's columns while that snapshot is still the head. The repeat is refused with
"is not a filter column", although `--side-snapshot TABLE=NAME` still gives the rows. A subquery of the searched table fails in the same way, and an export without a subquery is repeated.

**Cause.** A file records `side_snapshots` by id, and only a kept name keeps the index's definition. The request of a mined set names its own snapshot by id too (W103).

**Fix.** None was tried. The file should record each name beside its id, and a repeat should use the name while it has not moved, as it does for the searched table.

**Test.** `test_a_kept_export_is_repeated_after_its_subquerys_column_is_removed` in `tests/test_asking_again.py` is expected to fail.
