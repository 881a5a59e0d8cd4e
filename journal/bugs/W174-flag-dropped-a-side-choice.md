# W174: a flag for the searched snapshot dropped the choice for another table

**Found by** a model tester.

**How it showed.** A `--request` file or a `--batch` line chose the tag `v1` for the searched table and for its labels. With `--ref` or `--snapshot`, `search` and `mine` silently read the newest labels.

**Cause.** The fix of W148, which no release has had, dropped every entry of `side_snapshots` that equalled the replaced choice, whatever its table.

**Fix.** Only what an earlier record holds is dropped: the searched table's own entry, if it names the replaced snapshot by its id. It costs nothing.

**Test.** `test_a_flag_for_the_searched_snapshot_leaves_the_choice_for_the_labels`.
