# B650: repeats of clips by example

**Found by** a model tester, in release 0.6.0.

**How it showed.** Exported clips by example cannot be repeated after a merge.

It is open.
