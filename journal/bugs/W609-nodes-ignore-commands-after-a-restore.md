# W609: nodes ignore commands after a restore

**Found by** a model tester, in release 0.6.0.

**How it showed.** After a restore, running nodes can ignore later commands. Restart them.

It is open.
