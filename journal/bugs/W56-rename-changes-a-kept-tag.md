# W56: a later rename changed the columns of a kept snapshot

**Found by** a model tester of the operator's tools.

**How it showed.** The table dropped the indexed `e`, and a snapshot was kept, whose default column was then `e2`. Later the unindexed `e3` was renamed to `e`. The tag silently searched `e3`: at once if its snapshot was still the head,
and otherwise after a repair or an upgrade. In another order the tag lost its vector column.

**Cause.** There were two. The search for a dropped column's heir looked at all schemas, also those after the snapshot's, and its notes did not say when an heir had come.
And a root had one list of columns for both the current schema and the snapshot's.

**Fix.** The columns under a schema now follow from that schema and the earlier ones alone (`version/follow/line.rs`). The notes are the steps of that walk, each with its schema's id, so an expiry of old schemas changes nothing.
A root also holds the columns that the definition gives under its snapshot's schema, and `exact` and `ref` use those.

**Cost.** The root and the definition's notes have other fields, within format 4. It causes [B58](B58-heir-renamed-back.md).

**Tests.** `no_change_of_the_schema_changes_a_metric_or_the_columns_of_a_kept_snapshot` in `crates/version/src/stored/definition/follow/tests.rs`, which also found that an expiry made a namesake an heir,
and `test_a_later_rename_gives_a_kept_name_no_other_default_column` in `tests/changes/test_definitions.py`.

## Faults of the fix

A model tester broke the first version in three ways.

- Where no schema up to the target had the declared field, the walk began at the first schema. It took the earlier bearer of the name for an heir, and followed that through its rename. So dropping a new `e` made the unindexed `e_v1` the default.
- A name that the column had before it was declared counted as the line's, so an unrelated column of that name was indexed. Release 0.3.0 does that too.
- A tag that was kept after the rename lacked the column that plain queries searched, and so did such a tag of 0.3.0 after its rebuild.
  A version now has the columns of the schema that it is made under, and the tags that were set earlier are bound to the version before, as for B45. The rebuild also keeps the dropped columns that an alter of 0.3.0 forgot.

For the first two, the walk now begins where the column first has its declared name, and with no such schema it looks at the target alone. The tests are `what_came_before_a_column_was_declared_gives_it_no_heir` and the next one.
