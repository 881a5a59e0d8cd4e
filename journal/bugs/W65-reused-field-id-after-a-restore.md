# W65: after a restore, another column was searched in an indexed one's place (partly open)

**Found by** a model tester of the operator's tools.

**How it showed.** `e3` was added and indexed, and the catalog was restored to before that. The next new column, `pose`, got the same field id, and default queries silently ranked by it.

**Cause.** A declared field id was taken for the indexed column under any name, as it must be after a rename.

**Fix.** A planner that publishes for a table whose last column id is below a declared one writes down that the id is void. The column is then followed by its name alone. It costs nothing.
At first `index alter` then took a request for the new column for the index that there was, since both named one id. An earlier tester's script showed that.

**Second fix,** for a column that is added before a planner has followed the restore. A definition writes down each field's *birth*: the schema that added it, and its name there. No rename changes that, not even one that a restore undoes.
If that schema now says otherwise, or an earlier one has the id, the id is void. It costs some 40 bytes in the definition for each indexed column that the table did not begin with.

**Still open.** A birth is known only if the schema before it had not expired when the column was declared, and not in a definition of an earlier release. It tells nothing once the restored table's schemas up to that id have expired.
The table then looks as it does after a rename. Voiding an id that no schema shows under a known name was weighed. It would take the index from a column whose rename a restore has undone, and from one that was renamed while no indexer ran and old schemas expired.

**Tests.** `an_id_that_a_restore_gives_out_again_is_not_taken_for_the_indexed_column` and the next three in `crates/version/src/follow/tests.rs`. One of them shows what is open, and is expected to panic.
