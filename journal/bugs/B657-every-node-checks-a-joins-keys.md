# B657: every node checks a joins keys

**Found by** a model tester, in release 0.6.0.

**How it showed.** Every node fetches all of a join's keys again after each commit to the joined table.

It is open.
