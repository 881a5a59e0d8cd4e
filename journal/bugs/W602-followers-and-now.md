# W602: followers and now

**Found by** a model tester, in release 0.6.0.

**How it showed.** A follower never gives rows that come to match through `now()`.

It is open.
