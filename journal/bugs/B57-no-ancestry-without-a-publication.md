# B57: a planner that could not publish recorded no ancestry

**Found by** a model tester of histories.

**How it showed.** The planner was refused the data files for a while. Meanwhile some snapshots expired, and 110 commits passed. `at_least` on a kept ancestor of the head then got 410 for good.

**Cause.** Only a publication recorded ancestry, and it looks back no further than the table's metadata log.

**Fix.** The chore that records the times of heads also records the ancestry, as soon as an expiry has cut a line that is not recorded yet. It stores side links, which `main` takes up with the next publication.

**Rejected.** Recording every commit at once, or after some seconds. That adds a write of the state, and a commit of its record, to each large commit of a table that loses nothing.

**Cost.** One more write of the state for each expiry that overtakes the index.

**Test.** `history_that_expires_while_a_planner_cannot_publish_is_recorded` in the protocol's scenarios.
