# B174: clean-up deleted a version although the planner had seen a restore that needs it

**Found by** the protocol's simulation, with seed 78, once the fix of [B121](B121-an-expiry-that-races-with-the.md) had shifted its schedule. It was not shown on real processes.

**How it showed.** The catalog was restored a second before a deletion began. The planner had read the restored table by then, and still deleted the index files of snapshots that had come back. They had to be built again.

**Cause.** A round of clean-up reads the table once, and then counts and deletes for as long as that takes.

**Fix.** The deletion does not begin, or is given up, once the process sees a table that does not descend from the one that was judged. Requests and tasks that are under way may still land, as may any deletion before the restore is seen.

**Cost.** None.

**Test.** `a_deletion_stops_once_the_planner_has_seen_a_restore`.
