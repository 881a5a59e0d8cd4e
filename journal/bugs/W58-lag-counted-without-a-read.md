# W58: a planner that lost the catalog discarded a confirmed alter

**Found by** a model that read the fix of L11, and reproduced on the protocol's virtual clock.

**How it showed.** A planner read the state of a new alter, and then a replica's table that lacked the alter's mark. It made no further read for 30 s, as in an outage or a pause. It then took the alter for a clone's and discarded it.

**Cause.** The 30 s after which a lag counts as a restore were counted on the clock, whether or not the catalog had been read since. The same held for a table that had gone back, and so for setting versions aside.

**Fix.** A lag has lasted only if a read that began 30 s later still shows it (`Index::may_predate`).

**Cost.** After a real restore, the index waits for one more read of the table.

**Test.** `an_alter_outlives_a_planner_that_loses_the_catalog_after_one_lagging_read` in the protocol's scenarios.
