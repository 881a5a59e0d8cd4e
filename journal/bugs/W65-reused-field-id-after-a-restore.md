# W65: after a restore, another column was searched in an indexed one's place

**Found by** a model tester of the operator's tools.

**How it showed.** `e3` was added and indexed, and the catalog was restored to before that. The next new column, `pose`, got the same field id, and default queries silently ranked by it.

**Cause.** A declared field id was taken for the indexed column under any name, as it must be after a rename.

**Fix.** A planner that publishes for a table whose last column id is below a declared one writes down that the id is void. The column is then followed by its name alone. It costs nothing.
At first `index alter` then took a request for the new column for the index that there was, since both named one id. An earlier tester's script showed that.

**Second fix,** for a column that is added before a planner has followed the restore. A definition writes down each field's *birth*: the schema that added it, and its name there. No rename changes that, not even one that a restore undoes.
If that schema now says otherwise, or an earlier one has the id, the id is void. It costs some 40 bytes in the definition for each indexed column.

**Third fix.** A birth is known only if the schema before it had not expired when the column was declared, and it tells nothing once the restored table's schemas up to that id have expired.
The table then looks as it does after a rename. Voiding such an id was weighed, but after a real rename it would silently search a new column that had taken the old name. So a field that no retained schema shows under a known name is *in doubt*.
No column stands for it, queries by it are refused, and `index status` names it until `index alter` says what is meant. No restore can take a column of the table's first schema, so births now cover those too, and they are never in doubt.
The cost falls on a later column that is renamed while no indexer runs, if its earlier schemas expire before one does: it needs an alter.

**Tests.** `an_id_that_a_restore_gives_out_again_is_not_taken_for_the_indexed_column` and the next four in `crates/version/src/stored/definition/follow/tests.rs`, and `tests/changes/test_followed_columns.py`.
The one that showed the open case asked for the column with the old name, which cannot be told from a rename. It now asks for no column. For the same reason, the test of renames no longer expires every schema that links the names.
