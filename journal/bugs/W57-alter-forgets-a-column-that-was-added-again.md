# W57: an alter took a column from the snapshots before it was added again

**Found by** a model tester, in a recorded history on PostgreSQL.

**How it showed.** The indexed `notes` and `site` were dropped and added again, and an unrelated `index alter` followed. If the old snapshot was still the head, or `main` returned to it, `exact` on it searched another text column, and refused filters by `site`.

**Cause.** The new definition named only the present columns, and those dropped ones that had no heir.

**Fix.** It also keeps each dropped column whose heir stays indexed. That costs nothing. At first such a column went to the end of the list, so the old snapshot's default could still change, as another model tester showed. It now stands in front of its heir.

**Test.** `test_an_alter_leaves_older_snapshots_a_column_that_was_added_again` in `tests/changes/test_definitions.py`, and `an_alter_leaves_an_older_schema_its_default_column` in `crates/version/src/stored/definition/follow/tests.rs`.
