# H111: a version could wait for its tags for ever

**Found by** the protocol simulation, whose seed 66 took another course once planners wrote fewer notes.

**How it showed.** A restore came while both planners waited for tags, and neither ever took up the index that was created afterwards.

**Cause.** No tag is set while the catalog may lag, and only a later read of the table ends that. The wait made no read of its own, and counted on another task's.

**Fix.** The wait ends with the error that the publication would have met anyway, and the planner plans again.

**Cost.** None.

**Test.** `no_lag_restore_or_wrong_reply_costs_a_needed_file`.
