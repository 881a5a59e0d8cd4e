# H114: without commits, a former copy's index stops a rename (open)

**Found by** a model tester, at 4bd9173f.

**How it showed.** On Glue, a renamed table got 404 until `index bind --index`, because a copy of it had once had an index. Both the copy and that index were dropped.

**Cause.** An index without a stamp followed no rename if the registry had an index of any other name. That was meant to keep a copy from getting the original's index by dropping its own.

**A fix that was undone.** A dropped index was made to count only against the table whose name it has. A model tester then showed a wrong answer: a table whose index had been dropped got a former copy's by a rename.

**Why it is a limit.** Two tables share a metadata file, one has a live index and the other a dropped one. One table is dropped and the other renamed. Without a stamp, every read gets the same reply whichever it was.
One must get the index and the other must not, so both are refused until `bind`. A second model has checked this, and found one part that a look during `create` can tell apart: [H140](H140-a-second-rename-loses-the-index.md).
The proof holds while both tables have the same snapshots. Where only the indexed one has had the newest indexed snapshot, a rule could follow it, and none was built.

**Tests.** `test_without_commits_it_follows_a_rename_although_a_copy_has_had_an_index` is expected to fail. `test_without_commits_a_rename_gains_a_table_no_former_copys_index` shows the other run.
