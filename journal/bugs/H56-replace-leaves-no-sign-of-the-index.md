# H56: a replace that leaves no sign of the index needs `index create`

**Open.** Found by a model tester, in the fix of W71. Before that fix, the table's name found the index in both cases.

**How it shows.** A table that never had a copy gets "has no index" after a replace, in two cases. The replace began before a drop and a create, and so brought back the dropped index's guard. Or the guard had expired, and the log had lost the last commit that an indexer saw.
`index create` with the exact definition brings the index back. With another one it declares a second index, and nothing names the first one's definition.

**Cause.** Neither the guard nor the log points at the index, and a name does not count for an index that has had a guard.

**Why it is open.** Such a table looks like a copy from before the index that has taken the original's name. To go by the name would give that copy the index, and take it from a renamed original. A refusal that removes nothing is the smaller harm.
A guard whose index has a tombstone could count as one that names none, which would mend the first case. That was not tried so close to the release.

**Tests.** `a_new_index_outlives_one_that_began_before_the_last_was_dropped` and `an_index_whose_guard_has_lapsed_outlives_many_commits_and_a_replace`, which are expected to fail.
