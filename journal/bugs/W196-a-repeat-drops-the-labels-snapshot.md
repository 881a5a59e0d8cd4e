# W196: a repeat at another snapshot read other labels than were asked for

**Found by** a model tester, at 4bd9173f, as a twin of W174.

**How it showed.** `search --repeat FILE --ref v2` read the newest labels, although the export had chosen `--side-snapshot db.labels=v1`. `--request` kept them.

**Cause.** Any other snapshot cleared `side_snapshots`, since the record could not tell a snapshot that was chosen from one that merely answered.

**The first fix** kept them all. Another model tester showed that `--repeat FILE --ref main` then joined today's rows with old labels, although the export had chosen none.

**Fix.** An export records which tables' snapshots its user chose, and a repeat at another snapshot keeps just those. A repeat passes that list on. Earlier files have none, and behave as they did under bfd5146d. `--as-of` clears all, since it chooses them itself.

**Test.** `test_a_repeat_at_another_snapshot_keeps_only_the_labels_that_were_chosen` replaces the first fix's test, which demanded the fault.
