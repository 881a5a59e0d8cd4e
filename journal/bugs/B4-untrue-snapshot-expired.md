# B4: `as_of` and `at_least` refused snapshots that they should have served (partly open)

**Found by** the history checker and a model tester of histories, at release 0.3.0.

**How it showed.** `as_of` a time just before a rollback got 410 after 101 more commits, as did a tagged snapshot's time after Java's expiry. Eight seconds of 503 on old metadata broke `at_least` for good.
`at_least` an old snapshot failed beside one slow node.

**Cause.** `as_of` looked only at the files that the present metadata lists. The search for expired ancestors took a failed read for a missing file, and recorded the gap. `at_least` waited for the very newest version, which waits for its owners.

**Fix.** `as_of` follows the oldest listed file to its own list, as far back as it must. A read that may yet succeed fails the publication, which is tried again. `at_least` asks whether `main` leads from its snapshot to the served one, and takes that.

The table's own proof goes with its old metadata files, so each publication also copies into the index's log when each retained snapshot was the head (`version/reigns.rs`). `as_of` falls back on that.

**Limit.** If the proof was gone before any indexer of this release published, nothing shows the head of that time, and `as_of` gets 410 rather than a guess. One publication looks up only the last four moves of `main`, so that a long history delays no version. A model that tested the fix showed that the others are never tried: 3 of 8 times were refused. That is still open, and the look-ups belong in the planner's upkeep.

**Cost.** One read for each 100 commits back, on every such query. An `at_least` that the served root cannot settle takes a second read of the catalog.
A publication after a move of `main` reads an earlier metadata file. The state and the chunks of the log have a new list.

**Tests.** The tests of `as_of` and `at_least` near the end of `tests/changes/test_history.py`, and the `at_least` test in `tests/faults/test_outages.py`.
