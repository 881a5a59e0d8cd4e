# W65: after a restore, another column was searched in an indexed one's place (partly open)

**Found by** a model tester of the operator's tools.

**How it showed.** `e3` was added and indexed, and the catalog was restored to before that. The next new column, `pose`, got the same field id, and default queries silently ranked by it.

**Cause.** A declared field id was taken for the indexed column under any name, as it must be after a rename.

**Fix.** A planner that publishes for a table whose last column id is below a declared one writes down that the id is void. The column is then followed by its name alone. It costs nothing.
At first `index alter` then took a request for the new column for the index that there was, since both named one id. An earlier tester's script showed that.

**Still open.** If the other column is added before a planner has followed the restore, the table looks as it does after a rename whose earlier schemas have expired.
Voiding an id that no schema shows under a known name was weighed. It would take the index from a column whose rename a restore has undone, and from one that was renamed while no indexer ran and old schemas expired.

**Tests.** `an_id_that_a_restore_gives_out_again_is_not_taken_for_the_indexed_column` in `crates/version/src/follow/tests.rs`, and the next one, which is expected to panic.
