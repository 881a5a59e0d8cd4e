# W196: A repeat at another snapshot drops the labels' snapshot

**Found by** a model tester, at 4bd9173f, as a twin of W174.

**How it showed.** `search --repeat FILE --ref v2` read the newest labels, although the export had chosen `--side-snapshot db.labels=v1`. `--request` kept them.

**Cause.** Any other snapshot cleared `side_snapshots`, although flags are said to replace only their own fields.

**Fix.** Only `--as-of` clears them, since it also chooses them.

**Test.** `test_a_repeat_at_another_snapshot_keeps_the_labels_of_its_export`.
