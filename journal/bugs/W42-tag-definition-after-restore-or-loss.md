# W42: a tag changed its definition in two more ways

**Some code or tests that this entry names have since been deleted or renamed.**

**Found by** a model tester of the operator's tools, after [W9](W9-kept-tag-changes-definition.md).

| How it showed | Cause |
|---|---|
| A tag was released by mistake, and the catalog was restored while the indexers were stopped. After 105 further commits the tag counted 300 rows, and had counted 100 | A tag's definition was taken from the table's record only if the table showed a restore, and its metadata log had scrolled past that |
| Indexers could not commit. After an alter and a `keep`, `state.json` was lost. The alter was undone, and the tag counted 100 rows where it had counted 300 | The record stayed as `index create` had left it, and nothing else held the definitions |

**The first fix** told a restore by the record's generation, and copied the definitions to a second file in the index's folder. The loss of the whole folder still undid each alter since the last `keep`.

**Fix.** The definitions, and a note for each tag and snapshot, are in [the registry](../registry.md#the-five-rules), outside the folder. A note outlasts its tag by 30 days, so a restore finds it.
If the registry is lost too, the table's last record heals it.

**Tests.** `test_a_tag_that_a_restore_brings_back_has_its_definition` and the two that end in `where_indexers_cannot_record_it` in `tests/changes/test_kept_readings.py`.
