# W42: a tag changed its definition in two more ways (partly open)

**Found by** a model tester of the operator's tools, after [W9](W9-kept-tag-changes-definition.md).

## A restore that later commits hide

**How it showed.** A tag was released by mistake, and the catalog was restored while the indexers were stopped. After 105 further commits the tag counted 300 rows, and had counted 100.

**Cause.** A tag's definition was taken from the table's record only if the table showed a restore, and its metadata log had scrolled past that.

**Fix.** A tag that the record names always has its definition from there, unless `keep` has set it anew. A record from before the first alter names no tags. So the state also remembers the record's generation, and a lower one shows the restore.

## A catalog that takes no commits from indexers

**How it showed.** After an alter and a `keep`, `state.json` was lost. The alter was undone, and the tag counted 100 rows where it had counted 300.

**Cause.** The record stayed as `index create` had left it, and nothing else held the definitions.

**Fix.** Each write of the state that changes a definition or a tag's is copied to `definitions.json`, which stands in for an older record. For the loss of the whole folder, the one commit of `keep` also records the definitions, if the indexers have not.
A model tester found that it skipped an alter from before the first version, which retires no definition. It now also compares the record's latest definition with the state's (`keep_records_an_alter_that_came_before_the_first_version`).

**What is open.** If the whole folder is lost there, the alters since the last `keep` are undone, and an engine's tags of that time get the earlier definition. Only the table could hold them, and the takeover happens after `index alter` has ended,
in an indexer that may not commit. A commit by the command could only name the pending definition, which does not tell which tags came after the takeover. On Hive without HIVE-26882 it would also put the user's table at risk once more.
Two more ways were weighed and left. A commit at the end of `index alter --wait` would do only what a `keep` after it does, and at that same risk. A copy beside the folder is likely to be lost or restored with it.

**Cost.** One more read whenever an index is opened, and one more write for each such change. An engine's tag that is removed and set again on its snapshot before the record has followed keeps its old definition.

**Tests.** `test_a_tag_that_a_restore_brings_back_has_its_definition` and `test_a_tag_keeps_its_definition_where_indexers_cannot_record_it` in `tests/changes/test_kept_readings.py`. The marked cases in that file show what is open.
The simulation took any difference between two views of the state for a write. A view may now gain a tag from the record, so it also asks whether the state file has changed.
