# B58: a column that is renamed back leaves the index (partly open)

**Found by** a model that tested the fix of [W56](W56-rename-changes-a-kept-tag.md), which causes it.

**How it shows.** The indexed `e` is dropped, `e2` is renamed to `e`, and later back to `e2`. The index then lacks that column. Queries by it get 400, and the next vector column becomes the default.

**Cause.** Iceberg gives the last schema the id of the equal one from before the rename, in which the column was not indexed. Since W56 the columns follow from a schema and the earlier ones alone.

The tester showed two twins. A name that a column gets back in this way counts only if a planner has seen it. And `index alter --remove` missed one of two entries for a dropped column, since their last names then differed.

**Fixed.** `--remove` now knows an entry by its last name both in the current schema and in the newest. It costs nothing.

**Why it is open.** A snapshot from before the rename and one from after its undoing name the same schema, so they must be told apart by something else, such as their times. W56 changed kept snapshots, which is worse.
The planner could instead alter the index by itself when a column would leave it, since tags keep their definitions. That was weighed and left: it rebuilds the index unasked, still lacks the column meanwhile, and needs the marks that tell a clone's alter.
For the first twin, the table's metadata is the same whether or not the column has had its earlier name again.

**Tests.** `test_remove_forgets_a_column_whose_drop_brought_back_an_earlier_schema` in `tests/changes/test_definitions.py` shows the fix.
`a_column_that_has_taken_an_indexed_ones_name_stays_indexed_when_it_is_renamed_back` in `crates/version/src/follow/tests.rs` and the next one are expected to panic.
