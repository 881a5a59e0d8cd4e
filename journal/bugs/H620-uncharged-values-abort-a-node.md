# H620: uncharged values abort a node

**Found by** a model tester, in release 0.6.0.

**How it showed.** A few queries that group by a list or by long texts can abort a node under its memory limit.

It is open.
