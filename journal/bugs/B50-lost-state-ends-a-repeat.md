# B50: a lost state file ended a kept export's repeats, where indexers may not commit

**Found by** a model tester of the operator's tools, on Hive 2.3.9.

**How it showed.** A column was added, and an export was kept before the next write. `state.json` was lost, and `--repeat` was refused for good.

**Cause.** [B31](B31-lost-folder-ends-a-repeat.md) keeps such a version's entry in the state for the record's sake. Here no indexer writes the record, and neither `keep` nor `definitions.json` took the entry.

**Fix.** `keep` records the state whenever a tag has such an entry, and `definitions.json` is written again when those entries change. An engine's tag has only the second, so it shares [W42](W42-tag-definition-after-restore-or-loss.md) if the whole folder is lost.

**Cost.** One more write for each such change, and one when a planner starts on an index that has such entries.

**Test.** `test_an_answer_can_be_repeated_where_indexers_cannot_record_it` in `tests/changes/test_kept_readings.py`.
