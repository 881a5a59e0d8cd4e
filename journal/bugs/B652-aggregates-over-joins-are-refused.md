# B652: aggregates over joins are refused

**Found by** a model tester, in release 0.6.0.

**How it showed.** Some aggregates over a joined table get 429 or 413 although they are within the limits.

It is open.
