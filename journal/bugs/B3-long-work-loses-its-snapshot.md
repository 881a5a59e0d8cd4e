# B3: expiry ends a long batch, and a cursor on a named snapshot (open)

**Found by** the history checker, before release 0.3.0. The checker and the docs were then loosened to allow both.

**Cause.** Indexers tag only the snapshots that were the newest within the hold. Nothing tells them what nodes are still reading.

**What was done.** The docs promise both again, and the checker reports both. The short runs of `pytest` let one violation pass by name, that on named snapshots, and `python -m history` fails if it meets it. The run of 420 s with seed 20270106 did not, at 8d3d96c.
The checker also owes an answer to `at_least` a snapshot that has been served.

**Why it is open.** Only a tag keeps data files from expiry, and nodes make no commits. No fix was built. One was worked out on paper: nodes name what they read in the indexers' folder, and the planner tags it.
That tag comes seconds late, so the first page would have to wait for it, and named snapshots would then fail whenever the indexers do. Nearly every answer has a cursor, so any query on an old snapshot would also hold back the lake's expiry.
For a batch alone the wait is bearable, and that is the next thing to try.

**Tests.** The last two in `tests/changes/test_long_work.py`, which are expected to fail.
