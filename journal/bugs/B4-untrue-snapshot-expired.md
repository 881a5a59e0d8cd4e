# B4: `as_of` and `at_least` refused snapshots that they should have served

**Found by** the history checker and a model tester of histories, at release 0.3.0.

**How it showed.** `as_of` a time just before a rollback got 410 after 101 more commits, as did a tagged snapshot's time after Java's expiry. Eight seconds of 503 on old metadata broke `at_least` for good.
`at_least` an old snapshot failed beside one slow node.

**Cause.** `as_of` looked only at the files that the present metadata lists. The search for expired ancestors took a failed read for a missing file, and recorded the gap. `at_least` waited for the very newest version, which waits for its owners.

**Fix.** `as_of` follows the oldest listed file to its own list, as far back as it must. A read that may yet succeed fails the publication, which is tried again. `at_least` asks whether `main` leads from its snapshot to the served one, and takes that.

The table's own proof goes with its old metadata files, so each publication also copies into the index's log when each retained snapshot was the head (`version/reigns.rs`). `as_of` falls back on that.

**Moves beyond the last four.** At first each publication looked up only the last four moves of `main`, so that a long history delayed no version. A model that tested that showed that the others were never tried: 3 of 8 times were refused.
Now a publication copies only what the table shows plainly. The planner's upkeep looks up all the rest, sixteen at a time, whenever the table changes. It also finds the times that expiry has cut off, and those before a hole ([B33](B33-as-of-before-a-hole.md)).

**After a rollback.** Since W128, a recorded time counts only for a table that has had the snapshot that ended it. If that snapshot was rolled back and then expired, `as_of` was refused although an indexer had seen everything.
The proof below does not cover that. Now a table that has seen the rollback counts as having had what it took, and the log keeps the time of the last head before each rollback.

**The limit.** The proof can go while no indexer of this release runs: expiry takes the next head, and the metadata files of that time are deleted. No fix is possible. Two tables whose expired snapshot was committed at different times
then hold the same bytes, and the right answer differs between them. `as_of` gets 410 rather than a guess. A later return of `main` to a snapshot is also missed if Java's expiry cuts it off before a planner runs, and the files go afterwards.
Finding those would take a read of every metadata file.

Recording at `index create` would close nothing. The only snapshot that the index covers then is the head, whose time has not ended.

**Cost.** One read for each 100 commits back, on every query that neither log settles. An `at_least` that the served root cannot settle takes a second read of the catalog.
After a move of `main`, the planner reads an earlier metadata file and writes the state once more. A new planner tries again those that could not be shown. The state and the chunks of the log have a new list.

**A model tester tried again to refute the proof.** The store's time of a manifest that the expired snapshot wrote bounds its commit from below. But that is another clock than the writer's, and the manifest may be gone too. The proof stands.

**A second model checked it.** The metadata log still has the times of deleted files. But a transaction can make several heads before its one file, and an earlier snapshot of it bears an earlier time than the file.
So those times bound the expired commit only from above, and the proof stands. The limit is in `docs/queries.md`.

**Tests.** The tests of `as_of` and `at_least` near the end of `tests/changes/test_history.py`, and the `at_least` test in `tests/faults/test_outages.py`.
`test_as_of_is_refused_once_nothing_shows_when_a_snapshot_was_replaced` shows the limit.
