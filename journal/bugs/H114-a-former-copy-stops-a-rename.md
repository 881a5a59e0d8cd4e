# H114: without commits, a former copy's index stops a rename (open)

**Since 0.6.0** this is how every index behaves by default, since it [has no stamp](../commits-by-consent.md).

**Found by** a model tester, at 4bd9173f.

**How it showed.** On Glue, a renamed table got 404 until `index bind --index`, because a copy of it had once had an index. Both the copy and that index were dropped.

**Cause.** An index without a stamp followed no rename if the registry had an index of any other name. That was meant to keep a copy from getting the original's index by dropping its own.

**A fix that was undone.** A dropped index was made to count only against the table whose name it has. A model tester then showed a wrong answer: a table whose index had been dropped got a former copy's by a rename.

**Where it is a limit.** An original has a live index, and its copy a dropped one. In one run the copy is dropped and the original renamed, and in its twin the original is dropped and the copy renamed. Only the first must get the index.
Every read gets the same reply in both, if both have the newest indexed snapshot and the catalog does not show which was registered. So both are refused until `bind`.

A model that checked this found that a SQL catalog does show it, by `previous_metadata_location`. There the limit holds only if both tables were registered, or the survivor has committed since.
A rule could follow the rename of an original that has not yet committed, or of one that alone has had the newest indexed snapshot. Neither was built. [H140](H140-a-second-rename-loses-the-index.md), which needs no copy, is fixed.

**Tests.** `test_without_commits_only_the_original_keeps_its_index_through_a_rename` has both runs, and the original's is expected to fail. `test_without_commits_a_rename_gains_a_table_no_former_copys_index` shows what the undone fix broke.
