# W601: blurred frames

**Found by** a model tester, in release 0.6.0.

**How it showed.** Recall is 0.85 to 0.93 where a few frames are blurred towards the table's mean.

It is open.
