# B764: a swap of two names gave a final 403

**Found by** a model tester, in release 0.6.0.

**How it showed.** In the second after two indexed tables swapped their names, 10 of 1,721 queries got a 403 that wrongly advised accepting a folder. No answer was wrong.

**Cause.** A call to a peer named only the table's name and a root. A peer that still had the other table under that name mounted the root with that table's store and folders.

**Fix.** A version's name also has the identity of its table and index. A peer with another reads the catalog, and declines the call if they still differ.

**Cost.** 16 bytes a call.

**Test.** `tests/changes/test_swaps.py`.
