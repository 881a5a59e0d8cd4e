# L54: `--keep` left side snapshots to expire

**Found by** a model tester.

**How it showed.** The command said "kept", but set no tag for a subquery of the searched table at another snapshot, for a batch with one failed query, or when its reader closed the pipe. An expiry then removed those snapshots.

**Cause.** Sides were tagged last, only after full success, and never on the searched table.

**Fix.** That of L53. A second snapshot of the searched table is kept as `NAME-side`. The queries of a kept batch must agree on `side_snapshots`, since a name stands for one snapshot.

**Cost.** A kept batch whose queries all fail now gets the first one's error, and leaves no tag.

**Tests.** `test_keep_tags_every_snapshot_before_it_writes` in `tests/test_snapshots_read.py`.
