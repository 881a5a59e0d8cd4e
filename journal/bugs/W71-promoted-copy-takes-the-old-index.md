# W71: a copy that took its original's name took its index too

**Found by** a model that tested the fixes, on SQLite. No release had it.

**How it showed.** A copy with an index of its own that was renamed to its original's name, and replaced before an indexer had seen that, got the original's index. Its kept tags then answered by the original's definition, and an original that was only renamed lost its index. An original could likewise get the index of a copy that had had its name.

**Cause.** Copies share the marker, and the fix of [W69](W69-replaced-table-takes-a-copys-index.md) chose among its indexes by name.

**Fix.** A replace keeps the tags, so the guard's name now ends with the id of its index. That needs no log and no clock. Without a guard, the table has the one index whose state rests on a commit that it logs.
If neither tells, none is chosen, and `index create` brings back the one that has the definition asked for, unless another table has it. A name decides only for a sole index that had no guard.
Two changes make the log's word hold. A new index rests on the commit that declared it, and not on one that a copy shares with its original. And a copy that gives up an inherited index notes that commit in the marker.

**What was rejected.** Taking the state whose commit is latest in the log, as the tester proposed, fails once the log is too short, and gives a copy that has dropped its index the original's.
Reading the earlier metadata files would be exact, but also ends with the log, and costs up to 100 reads.

**Twins,** which the property test found.

- A replaced copy under the original's old name kept the index from the renamed original.
- `index drop` just after a rename removed an index that a copy of the renamed table had as good a claim to. Now each gives up only its own claim.
- After a restore to before one index, the drop of a second brought the first back, since the drop seemed to have come late. That now takes a logged commit, or an index without a guard.

**What the test excuses.** A table whose record names a dropped index gets a later one of its name, as after a late commit. A copy without properties that takes a renamed table's old name, before an indexer has seen the rename, keeps the index from both.
Without a guard and beyond the log, the name can still give an unindexed copy the index of an original that is gone.
One of 3,000 stories failed beyond the 60 that the test tells by default: a table that is restored and then renamed, both before an indexer has followed, is refused as a copy. No replace is needed for that.

**Cost.** A table that has no guard, has outlasted its log with no indexer and has been replaced needs `index create`, if it was renamed, its guard expired, or a copy's index lies beside its own. Until then it is refused.
`index drop` of a table that was just renamed or moved lists the catalog.

**Test.** `scenarios/twins.rs` in `crates/version`, and `test_a_copy_that_takes_the_originals_name_keeps_its_index_through_a_replace`.
