# H13: two kinds of restore stranded the index, and a damaged log stayed so

**Found by** a model tester, at release 0.3.0.

| How it showed | Cause | Fix |
|---|---|---|
| A backup was restored a second time, at a third address, and was never indexed | A stranger could not take the index from another newcomer | It may once no planner tends the index, and [parks](L17-real-catalog-disowned.md) the other's state |
| After a restore from before a rename or a move, the table was a copy of one that did not exist | An heir needed every commit | A table whose own record names it as the owner gets the index back, unless the later owner still has it |
| A corrupt chunk of the log was never repaired | No one reported it, and the planner read its cached copy | Readers report it. The planner reads the chunks in each round and on a report, and stores its copy again |
| A lost chunk gave 410 for a kept tag | A missing file counted as an expired snapshot | It counts as a failure of the store, which is a 503 |

**Twins.** The chunk of versions that are set aside is mended likewise.

**Cost.** Each round of clean-up reads the log, which is a few requests.

**Test.** `a_catalog_keeps_its_versions_whichever_others_take_the_index_in_turn` and `a_damaged_chunk_of_the_log_is_reported_and_written_again` in `crates/version/tests/protocol/scenarios`,
and `test_a_table_keeps_its_index_in_a_backup_from_before_it_moved` in `tests/changes/test_restores.py`.
