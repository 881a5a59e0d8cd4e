# B191: a presumed state was recorded, and voided the real one

**Found by** seed 65 of the simulation with wrong replies, once the fix of [L81](L81-the-guard-moves-during-an-expiry.md) had shifted its schedule. It was not shown on real processes.

**How it showed.** After a planner's commit, the index had no versions until the next write of its state.

**Cause.** A planner that takes the state file for lost during an announced takeover presumes an empty state of the next generation. It recorded that in the table, and the real file then counted as an older one that was put back.

**Fix.** Until the presumed state is stored, the table keeps the versions that it has recorded. That costs nothing.

**Test.** That seed of `no_lag_restore_or_wrong_reply_costs_a_needed_file`, which fails without the fix.
