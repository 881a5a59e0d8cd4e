# W59: a version that lacked its default column was searched by another

**Found by** a model that read the fix of [W32](W32-dropped-default-column.md).

**How it showed.** The first vector and text column were dropped, and `main` was rolled back to a snapshot from before that, which had no version yet. `exact` on it answered by the second columns, until shortly after the next commit.
Nine other orders of a drop, a write, an alter and a rollback gave right answers.

**Cause.** The head's version is built from the cheapest neighbour, which may lack a dropped column. A query's default was the first column that the version held, and a root did not say which it should have held.

**Fix.** A root names the columns of its definition that its snapshot's schema has. The first of those is the default, and a query that needs one which the version lacks is refused with that reason.
The tags that the snapshot already has stay bound to the version before ([B45](B45-a-kept-head-refuses-its-decimal.md)).

**Rejected.** Refusing plain queries too once the table has dropped the first column. Programs that move to a new model rely on the next one taking its place, and the table's owner chose that.
Building the head from a neighbour that has the column could index the whole table again while no fresh version is served.

**Cost.** A few bytes at the end of each root.

**Test.** `test_a_version_that_lacks_its_first_column_is_not_searched_by_another` in `tests/changes/test_kept_readings.py`.
