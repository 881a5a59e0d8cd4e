# L9: an indexer deleted a live index

**Found by** a model tester, at release 0.3.0.

**How it showed.** A copy took the table's name by two quick renames, or the catalog showed the table from before `index create` for 3 s. Within a second the indexer had deleted every file of the index.

**Cause.** It took a table that did not name the index for proof of a drop.

**Fix.** A drop leaves a tombstone in the index's folder, and [nothing else](../what-may-delete.md) lets the folder be emptied. A running process also waits 30 s before it believes an older table that lacks the index.

**Twins.** An outdated copy without an index of its own kept the index from the renamed table, which has had every commit. The renamed table now wins. `index create` deleted its new state after one refused commit,
and left the index without tags. It now needs three refusals, and deletes nothing. A lost marker was taken for a drop ([L19](L19-no-commits-loses-index.md)).

**Cost.** The tombstone and an empty marker stay after a drop, and the tombstone is new in format 4. `index create` takes 2 s longer on a catalog without commits.

**Test.** `test_a_table_loses_nothing_when_an_old_copy_takes_its_name_at_once` and `test_a_glimpse_of_the_table_from_before_its_index_deletes_nothing` in `tests/changes/test_restores.py`.
