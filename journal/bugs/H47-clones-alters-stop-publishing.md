# H47: a clone's alters stopped the original's publishing

**Found by** a model tester, in the fix of [L11](L11-clone-harms-the-index.md). No release had it.

**How it showed.** An operator ran four alters, 22 s apart, in a clone at the original's address. The original published nothing for 102 s, and 41 of 110 queries got `index_behind`.

**Cause.** A table that lacked the last alter's mark counted as lagging, which forbade every write of the state. Each alter of the clone began those 30 s again.

**Fix.** A missing mark now forbids only what could lose that alter: settling it, or declaring another. The 30 s count from when a process first saw the mark in the state, since the planner's own writes go on.
A publication settles the alters that its table has, and keeps the later ones open as if they had come after it. So the original's own pending definition can take over meanwhile.

**Twin.** The alter also made the state rest on the clone's table. If writers had gone further there, the original seemed to lag for 30 s after each alter. A marked alter now leaves that as it is, since its mark does the job.

**Cost.** None. An alter in the original still waits for up to 30 s after one in the clone.

**Test.** `the_alters_of_a_clone_hold_up_no_version_of_the_original`. `an_alter_outlives_a_lagging_replica_although_a_writers_clock_is_fast` asserted that nothing is published during the lag. It now asserts that the alter is still pending after it.
