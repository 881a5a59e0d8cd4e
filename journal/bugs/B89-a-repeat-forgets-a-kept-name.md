# B89: a repeat does not use the kept name of a subquery's table

**Found by** a model tester.

**How it shows.** `lakepin search --keep NAME` exports with a subquery. An alter then removes one of the subquery's columns while that snapshot is still the head. The repeat is refused with
"is not a filter column", although `--side-snapshot TABLE=NAME` still gives the rows. A subquery of the searched table fails in the same way, and an export without a subquery is repeated.

**Cause.** A file records `side_snapshots` by id, and only a kept name keeps the index's definition. The request of a mined set names its own snapshot by id too (W103).

**Fix.** An answer's reading notes the refs that its query named. A request that sends it back reads a subquery's or a mined set's snapshot by such a name, as long as that still stands for it. So no client and no file had to change.

**Tests.** `test_a_kept_export_is_repeated_after_its_subquerys_column_is_removed` and `test_a_set_is_mined_again_by_its_kept_name_unless_that_has_moved`.

**The rest.** A batch's queries and a search's own snapshot did not use those names. A batch now pins a query's sides by them, and a search on an `exact` snapshot that is refused tries them. Two tests in `tests/test_snapshots_read.py` show it: `test_a_batch_is_repeated_by_the_kept_name_of_its_labels` and `test_the_query_of_an_export_stays_on_its_snapshot_and_definition`.
