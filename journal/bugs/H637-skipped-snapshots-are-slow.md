# H637: skipped snapshots are slow

**Found by** a model tester, in release 0.6.0.

**How it showed.** After a backlog of upserts, skipped snapshots get their versions very slowly.

It is open.
