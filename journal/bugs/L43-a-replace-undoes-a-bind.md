# L43: a replace or a restore undoes a `bind`, and the alters since

**Found by** a model tester, on real processes.

**How it shows.** A user drops an index, creates another, and brings the first back with `index bind --index`. A replace that began before the bind, or a restore to that time, then gives the table the second index again, without a word.
An alter that was confirmed after the bind is gone. A kept tag answers by the second index's definition: it counted two rows for `towels` where it had counted one.
Likewise, a copy with an index of its own that has taken its dropped original's name gets the original's index when it is restored to before its `create`. Release 0.4.0 has that case too.

**Cause.** An index whose name another has taken stays live. By rule 1 its stamp goes before the index that is bound to the name, and an indexer then records a rename that takes the name back.

**Fix.** A `bind` notes that the new index succeeds the one that the table had, and the old stamp then counts for nothing. The second case is the Restore pair, since the original may have been registered anew. Such a table is refused until `bind` chooses.
If an indexer has seen the original under another name, its stamp counts as before, so that swapping two tables back needs no command.

**Rejected.** Dropping the displaced index would also void its stamp. But it may be that of a table whose rename nobody has seen, and its files would go after seven days.
The first fix let the old stamp stand for the new index. In a history of six events, the model showed that a renamed original then got the index that had been bound to its copy.

**Tests.** `test_a_bind_and_a_later_alter_outlast_the_stamp_of_the_displaced_index`, `only_bind_chooses_between_a_restored_copy_and_the_original_whose_name_it_took`, and the promise `DecisionsLast` of the model.
