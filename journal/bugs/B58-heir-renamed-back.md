# B58: a column that is renamed back left the index

**Found by** a model that tested the fix of [W56](W56-rename-changes-a-kept-tag.md), which causes it.

**How it shows.** The indexed `e` is dropped, `e2` is renamed to `e`, and later back to `e2`. The index then lacks that column. Queries by it get 400, and the next vector column becomes the default.

**Cause.** Iceberg gives the last schema the id of the equal one from before the rename, in which the column was not indexed. Since W56 the columns follow from a schema and the earlier ones alone.

The tester showed two twins. A name that a column gets back in this way counts only if a planner has seen it. And `index alter --remove` missed one of two entries for a dropped column, since their last names then differed.

**Fix.** A snapshot from before the rename and one from after its undoing name the same schema, so only their order tells them apart. The planner notes each column that it has seen renamed into an indexed one's place, with the table's newest snapshot at that time.
That column stays indexed in all later snapshots, whatever their schema's id. Earlier snapshots do not get it, since W56 changed kept snapshots in that way.
An alter by the planner itself was weighed and left: it rebuilds the index unasked, and still lacks the column meanwhile.

For the first twin, the table's metadata is the same whether or not the column has had its earlier name again. `index status` therefore names the missing column.
For the second, `--remove` knows an entry by its last name both in the current schema and in the newest.

**Tests.** `a_column_that_has_taken_an_indexed_ones_name_stays_indexed_when_it_is_renamed_back` in `crates/version/src/stored/definition/follow/tests.rs` and the next one. The property test there checks that no column which a planner has seen indexed leaves the index.
`test_remove_forgets_a_column_whose_drop_brought_back_an_earlier_schema` is in `tests/changes/test_definitions.py`.
