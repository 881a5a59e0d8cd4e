# B651: followers end

**Found by** a model tester, in release 0.6.0.

**How it showed.** A follower ends when a CSV's table gains a column, when its snapshot expires, or after a brief outage. It cannot start on an empty table.

It is open.
