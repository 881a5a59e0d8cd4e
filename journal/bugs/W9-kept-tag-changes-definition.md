# W9: a kept tag silently changed its definition

**Found by** a model tester, on release 0.3.0, in four ways.

## Kept before its version was built, or built again after the log was lost

**How it showed.** A snapshot was kept while the indexer restarted, the index was altered, and the tag then answered with the later definition. A tag on the head of an alter got the earlier definition after the log was lost.

**Cause.** A tag's definition was known only through its snapshot's version. Without one, it was guessed from the snapshot's age, and the head of an alter has had two.

**Fix.** Once an index has a second definition, the state names each tag's own. The publisher writes that down before an alter takes over, and `keep` and the planner do so for later tags. A tag whose snapshot has only a version of another definition
gets `index_behind` until the indexers have built its own.

**Twins.** Definitions were ordered by sequence numbers, which a restored table gives out again, so a later snapshot could get a retired one. A later time now counts too. An alter before the index's first version still replaces the definition for every tag, since none has served.

**Cost.** About 100 bytes of state for each tag of an altered index. The table's properties held no copy until [W29](W29-tag-after-a-lost-folder.md).

**Tests.** `a_name_that_was_kept_before_its_version_keeps_its_definition` and the two after it, in `crates/version/tests/protocol/scenarios/definitions.rs`.

## An older state file, or a moment of lag

**How it showed.** An older `state.json` was put back, which undid an alter and changed a tag. A catalog that showed the table from before `keep` for 2 s had the tag unbound.

**Cause.** The file was believed although the record was newer. Lag showed only in sequence numbers, which a tag does not raise.

**Fix.** A file that is older than the record counts as lost. Nothing is written for 30 s after the table has gone back, by its metadata log and time ([B10](B10-guard-and-older-table.md)).

**Tests.** `an_older_state_file_yields_to_the_record_and_to_the_writers_clocks` in `crates/version/tests/protocol/scenarios/recovery.rs`, and `test_a_table_of_format_1_is_not_followed_back_at_once`.
