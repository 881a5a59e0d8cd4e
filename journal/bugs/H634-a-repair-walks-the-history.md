# H634: a repair walks the history

**Found by** a model tester, in release 0.6.0.

**How it showed.** The repair of an index file waits for a walk through all retained snapshots.

It is open.
