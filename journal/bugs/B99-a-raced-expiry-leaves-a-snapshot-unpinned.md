# B99: a cursor ends at the expiry after one that raced with the guard

**Found by** `test_cursors_on_a_busy_table_outlive_an_expiry_that_follows_compaction_at_once`, which failed in 3 of 45 runs on a busy machine.

**How it shows.** A cursor gets `snapshot_expired` within its lifetime, on a table that is compacted and expired twice within the hold.

**Cause.** An expiry chooses its victims while the guard is on snapshot 7. The guard then moves to 9, which has all of 7's files, so 7 needs no pin. PyIceberg's expiry does not look again, and removes 9 together with the guard. The files are still there, since it spared 7. But the planner knew of nothing left to keep, and the next expiry took 7.

**Fix.** A planner remembers the guard's moves for one hold. If the snapshot to which it moved is gone, the one that it left gets a pin.
Pinning at each move would also cover a planner that dies just then, but would add a tag to every commit.

**Test.** `what_the_guard_has_left_is_pinned_if_an_expiry_that_began_before_takes_its_new_snapshot`.
