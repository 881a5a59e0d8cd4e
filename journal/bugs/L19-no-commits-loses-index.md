# L19: without commits, a lost marker, a move or a rename lost the index

**Found by** a model tester, at release 0.3.0, on a catalog that takes no commits from lakepin.

| How it showed | Cause | Fix |
|---|---|---|
| The marker, which holds the state, was lost, and the indexer deleted the index | A missing marker counted as a drop | Only a tombstone does, and the planner writes the marker again. It also keeps a copy in the index's folder, from which `index create` brings the index back |
| The table got a location under another parent, and had no index after a restart | The marker was sought only beside the present location | The planner leaves a marker there that leads to the first. Readers also look beside the oldest metadata file in the table's log |
| The indexed snapshot expired, and the table was renamed | Only snapshots showed that it had every commit | The metadata log shows it too |

**Twins.** If the marker is lost or the table moves while no indexer runs, no indexer finds the table. Running `index create` again then restores the same index, with its versions.

**Cost.** One more small write for each change of the state, on such catalogs only.

**Test.** `a_lost_marker_is_written_again` in `crates/version/tests/protocol/scenarios/deleting.rs`, and `test_a_table_that_takes_no_commits_keeps_its_index_when_it_moves` in `tests/changes/test_restores.py`.
