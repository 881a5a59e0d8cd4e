# W71: a copy that took its original's name took its index too

**Found by** a model that tested the fixes, on SQLite. No release had it.

**How it showed.** A copy with an index of its own that was renamed to its original's name, and replaced before an indexer had seen that, got the original's index. Its kept tags then answered by the original's definition, and an original that was only renamed lost its index. An original could likewise get the index of a copy that had had its name.

**Cause.** Copies share the marker, and the fix of [W69](W69-replaced-table-takes-a-copys-index.md) chose among its indexes by name.

**The fix in 0.4.0.** A replace keeps the tags, so the guard's name now ends with the id of its index. That needs no log and no clock. Without a guard, the table has the one index whose state rests on a commit that it logs.
If neither tells, none is chosen, and `index create` brings back the one that has the definition asked for, unless another table has it. A name decides only for a sole index that had no guard.
Two changes make the log's word hold. A new index rests on the commit that declared it, and not on one that a copy shares with its original. And a copy that gives up an inherited index notes that commit in the marker.

**What was rejected.** Taking the state whose commit is latest in the log, as the tester proposed, fails once the log is too short, and gives a copy that has dropped its index the original's.
Reading the earlier metadata files would be exact, but also ends with the log, and costs up to 100 reads.

**Twins,** which the property test found.

- A replaced copy under the original's old name kept the index from the renamed original.
- `index drop` just after a rename removed an index that a copy of the renamed table had as good a claim to. Now each gives up only its own claim.
- After a restore to before one index, the drop of a second brought the first back, since the drop seemed to have come late. That now takes a logged commit, or an index without a guard.

**Today** the stamp goes before the name in [the registry](../registry.md#the-five-rules), and no rule reads the metadata log. A table without a stamp has the index that is bound to its name. The README states that as a limit.

**Why the rest cannot be fixed.** An unindexed copy that takes its vanished original's name has the same bytes as that original after a restore from before its index, which must keep it.

**The attempt to refute that** was made by a model that wrote none of the registry.

- A copy's `index drop` could leave a sign that it has given the index up. A replace removes properties, the catalog may take no tags, and the log forgets. A note of the copy's head in the registry would fit the restored original too. So the proof stands.
- It does not cover a copy that takes the name and then drops an index of its own, since that command sees both indexes. The first draft of the rules gave it the original's index. A drop now records the rename first, which leaves the original's index without a name.

The property test excused [W78](W78-restore-to-a-dropped-index-gets-a-later-one.md) and [H53](H53-bare-copy-under-the-old-name.md). Beyond the 60 stories that it tells by default, it also meets [H54](H54-restored-then-renamed.md), and it found [W79](W79-drop-gives-a-copy-its-originals-index.md).

**A run that never ended** was the test's fault. Three of 3,000 stories hung in the wait for tags, each after a restore. No tag is set while the catalog may lag, and only a later read of the table ends that doubt.
An indexer reads the table all the while, beside its planner, but the test's stand-in did not. It does now, and fails a story whose planner is stuck. The first guess, a restore to a dropped index, was wrong: a restore and an append are enough.

**A model tester tried again to refute the proof.** The registry could remember the copy's name, and notice that it vanishes as the bound name changes its metadata. But a user who restores the original and drops the copy leaves the same trace.
Nor do snapshots that the index has never seen tell, since a restored table gets those too. The proof stands.

**Tests.** `test_a_copy_that_takes_the_originals_name_keeps_its_index_through_a_replace`, `test_a_copy_does_not_get_its_originals_index_by_dropping_its_own`
and `test_an_unindexed_copy_that_takes_the_name_gets_the_index_as_a_restore_would`.
