# H632: create on a copy stops the original

**Found by** a model tester, in release 0.6.0.

**How it showed.** `index create` on a copy stops the original while the previous release runs.

It is open.
