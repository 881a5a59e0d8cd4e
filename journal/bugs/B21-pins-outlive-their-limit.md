# B21: pins outlived their 13 minutes while the planner kept stepping down

**Found by** a model tester, with a store that refused the indexer one data file.

**How it showed.** The indexer became the planner 64 times in 14 minutes, and a pin stayed throughout.

**Cause.** Each planner counted the ages of pins, and of superseded snapshots, from zero.

**Fix.** Those ages belong to the process's follower of the index, which outlasts its planners. Neither a pin's name nor a serving of a snapshot ever recurs, so an age cannot be too high.
A process that keeps restarting still counts from zero, since a wall clock that is ahead would release pins that queries need.

**Also.** The same tester showed that orphan removal of any age deletes the metadata file of a commit of ours, as it does beside any writer. No commit can prevent that, and `docs/your-lake.md` now says that lakepin is a writer.

**Cost.** None.

**Test.** `a_planner_that_keeps_stepping_down_still_releases_its_pins` in `crates/version/tests/protocol/scenarios/tagging.rs`.
