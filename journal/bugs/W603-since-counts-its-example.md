# W603: since counts its example

**Found by** a model tester, in release 0.6.0.

**How it showed.** `since` counts the `like` example as an earlier match.

It is open.
