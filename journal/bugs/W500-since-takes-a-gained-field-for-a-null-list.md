# W500: `since` took a field that a list had gained for a null list

**Found by** [a model tester](../checking-release-0.6.md), at 0924171f, before `since` was released.

**How it showed.** The structs of the list `dets` gained the field `c`, which was then indexed. With `NOT list_contains(dets.c, 'a')` and `since` an earlier snapshot, all old rows came as new, although none had changed.

**Cause.** A column that the earlier snapshot's schema lacked was taken to have been null. But `dets.c` was a list with a null for each element, and so passed that test.

**Fix.** A field within a list counts as null only if the list itself is new. Otherwise the query is refused, as for any column that the earlier version lacks.

**Twins.** The same rule covers such a field as a text column. A field whose enclosing struct has an initial default is no longer taken for null either.
Gained scalars, lists, maps, structs and fields of structs gave the answers of DuckDB, and so did columns that were promoted, or dropped and added again.

**Test.** `test_a_field_that_a_list_has_gained_was_no_null_list` in `tests/test_since.py`.
