# H72: idle workers swamp the work folder

**Found by** the run on ten billion rows.

**How it shows.** About 300 idle workers listed a folder of 3,200 files so often that its store took six cores. The planner lost its lease while the ledger was merged, and five planners followed in 10 s.

**Cause.** Workers shared the watch only while tasks were on offer. Between two steps the index is behind and nothing is on offer, so each listed once a second, which is 15 times the shared pace. This was found by reading the code.

**Fix.** A crowd shares the watch for as long as the index is behind. That has not been run again at this size. Each listing still has all outcomes, and a worker that has room for an open task still lists at the full pace, which belongs to H73.

**Test.** `test_an_idle_member_of_a_crowd_seldom_lists_between_two_steps`.
