# H625: work past the deadline

**Found by** a model tester, in release 0.6.0.

**How it showed.** `mine` can wait for memory past its deadline, and a sort of clips goes on after it.

It is open.
