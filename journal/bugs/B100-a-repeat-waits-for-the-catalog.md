# B100: a repeat of a kept query waits for the catalog

**Found by** a model tester, on real processes. It came with the fix of [B89](B89-a-repeat-forgets-a-kept-name.md).

**How it shows.** A query with a subquery names a tag. It is asked again with its `exact` snapshots and its `reading` while the catalog hangs, and gets `deadline_exceeded`. Without the `reading`, or before that fix, it is answered at once.

**Cause.** The reading's names are first looked up in each table, and that look-up may take all the time until the deadline.

**Fix.** The look-up ends as that of an `exact` snapshot does: at once if the catalog is down or has been silent for 10 s, and else after half of the time left.

**Test.** `tests/test_repeat_in_an_outage.py`.
