# L608: restore undoes a command

**Found by** a model tester, in release 0.6.0.

**How it showed.** After a restore of `_lakepin`, a running indexer can undo a confirmed `drop` or `alter`. Stop all processes before a restore.

It is open.
