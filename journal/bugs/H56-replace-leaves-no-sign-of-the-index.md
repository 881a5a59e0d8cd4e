# H56: a replace that left no sign of the index needed `index create`

**Found by** a model tester, in the fix of W71. Before that fix, the table's name found the index in both cases.

**How it showed.** A table that never had a copy gets "has no index" after a replace, in two cases. The replace began before a drop and a create, and so brought back the dropped index's guard. Or the guard had expired, and the log had lost the last commit that an indexer saw.
`index create` with the exact definition brings the index back. With another one it declares a second index, and nothing names the first one's definition.

**Cause.** Neither the guard nor the log points at the index, and a name does not count for an index that has had a guard.

**Fix.** In [the registry](../registry.md#the-five-rules), a table whose stamp names no live index has the one that is bound to its name and address. An indexer there stamps it again.

**Tests.** `test_a_new_index_outlives_a_replace_that_began_before_the_last_was_dropped` and `test_a_replace_and_another_loss_together_end_no_index`.
