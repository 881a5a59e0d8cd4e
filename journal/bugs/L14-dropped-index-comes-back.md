# L14: a dropped index came back, and a late drop erased the next one

**Found by** two model testers at release 0.3.0, and earlier by the simulation.

**How it showed.** Spark's running `CREATE OR REPLACE` committed the dropped index's properties over its successor's. An old copy of the table got the dropped index rebuilt.
On a table without a guard, a late commit of `index drop` erased the next definition.

**Cause.** A drop left no trace in the store, so a missing state file looked like a loss. The properties alone said which index a table had.

**Fix.** A drop leaves a tombstone, which no record overrides. The marker lists the folders of the table's indexes. A table that names a dropped index, or has a drop's reminder, gets the live index
that was written for it, and the planner records that again.

**Twins.** A drop that was tried again erased whatever index the table had by then. A late deletion of the marker could take the next index's state. A replace that began before a table's first index
still removes its properties, though no file: nothing tells that table from a clone made before the index.

A model tester broke the first fix twice, on tables without a guard. A slow drop erased the next index, and then removed its own reminder before any planner had recorded that index again. The command now records it first.
A slow create replaced the index that was declared meanwhile. A create now lists its folder in the marker before it commits, leaves a tombstone on any rival that is not confirmed, and confirms its own by a conditional write.
The test for those found a third: a drop that paused after reading the table followed the marker to the next index. It now refuses.

**Cost.** One more read for a table in that condition, until it is recorded. `index create` makes about five more requests.

**Test.** `test_a_dropped_index_does_not_come_back_for_an_old_copy` and `test_the_properties_of_a_dropped_index_do_not_replace_its_successor` in `tests/changes/test_restores.py`,
and `a_drop_that_lands_late_spares_the_next_index`, which now also runs without tags, and `a_slow_command_without_a_guard_spares_the_index_that_was_declared_meanwhile`.
