# L90: the guard is a table's only ref (partly open)

**Found by** a model tester, at f4522167, with Trino 434 on Iceberg's REST catalog.

**How it showed.** A table was replaced by an empty one. The next expiry deleted data files of a snapshot that it retained, so undoing the replace gave an unreadable table. It also happened with the guard that `index drop` leaves.

**Cause.** Such a replace removes `main`. Any single ref sets off the clean-up of [L80](L80-expiry-deletes-live-files-after-our-last-tag.md), and our guard was that ref. A table with no ref is safe.

**Fix.** A guard has an anchor beside it if it is of no index, or if the table has no `main`. A planner commits for that as soon as `main` has gone. A user's endless tag does as well, until `keep --release` puts an anchor in its place.

**Still open.** A live index's guard is alone from the replace until a planner's next commit, which may be long if none runs or commits are withheld. So is a guard whose neighbour, a user's tag, is removed by an engine.
An anchor beside every guard would close it, so this is no limit. That doubles the tags that every commit moves, and was not built. The case `stop` of `test_nor_does_a_replace_while_no_indexer_runs` is expected to fail.

**Cost.** `index drop` leaves two tags on its one snapshot.

**Tests.** The other cases of that test, and `test_an_indexer_leaves_no_guard_as_the_only_ref`, fail on the code before. Four tests in `test_last_tag.py` that expected one tag after a drop or a release now expect two, as does `no_tag_of_ours_outlasts_the_hold_in_a_table_without_a_head` during the hold.

**A twin that is open.** A model tester found that `keep` makes the only ref once the planner has removed all our tags. The next expiry cost a retained snapshot 100 of 500 rows. `set_tag` would have to add a guard, which has not been tried. `test_a_kept_name_is_never_the_only_ref` is expected to fail.
