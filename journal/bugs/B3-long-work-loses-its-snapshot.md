# B3: expiry ends a long batch, and a cursor on a named snapshot (open)

**Found by** the history checker, before release 0.3.0. The checker and the docs were then loosened to allow both.

**Cause.** Indexers tag only the snapshots that were the newest within the hold. Nothing tells them what nodes are still reading.

**What was done.** The docs promise both again, and the checker reports both. The short runs of `pytest` let one violation pass by name, that on named snapshots, and `python -m history` fails if it meets it. The run of 420 s with seed 20270106 did not, at 8d3d96c.
The checker also owes an answer to `at_least` a snapshot that has been served.

**Why it is open.** Only a tag keeps data files from expiry, and nodes make no commits. No fix was built. One was worked out on paper: nodes name what they read in the indexers' folder, and the planner tags it.
That tag comes seconds late, so the first page would have to wait for it, and named snapshots would then fail whenever the indexers do. Nearly every answer has a cursor, so any query on an old snapshot would also hold back the lake's expiry.
For a batch alone the wait is bearable, and that is the next thing to try.

**Tests.** The last two in `tests/changes/test_long_work.py`, which are expected to fail.

## An attempt that was undone: pins that readers ask for

Commit 26f3879 let a node ask for a pin by a file in `work/`. The planner listed the snapshot in the state and tagged it. A batch asked every 5 s, and a first page on a named snapshot waited about a second for its pin.
Batches and named cursors then outlasted expiry. A model that tested it found four faults within ten minutes:

| Fault | Figures |
|---|---|
| One reader of old snapshots made lakepin commit once a second, and the writers' commits failed | 12 of 24 commits without retries, and 2 of 3 slow appends with them. None failed without the reader |
| On REST with `write.metadata.delete-after-commit.enabled`, readers used up the indexer's budget of commits | 48 queries in 30 s |
| On an idle REST table the pins never went, so expiry freed nothing | 8 of 8 stood after ten holds |
| Later pages did not renew the pin | An export died after 197 s |

The first lets anyone who may search a table stop its writers, which is worse than this bug. A second attempt must give readers' pins a small budget of commits of their own, let one commit carry all that are waiting,
ask for none where the user's own tag keeps the snapshot, and release them on an idle table. The pacing also takes a writer that keeps losing for one that is still.
