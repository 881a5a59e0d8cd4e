# B764: a swap of two names gives a final 403

**Found by** a model tester, in release 0.6.0.

**How it showed.** In the second after two indexed tables swap their names, a query can get a 403 that wrongly advises accepting a folder. Ask again.

**Cause.** A call to a peer names only the table's name and a root. A peer that still has the other table under that name mounts the root with that table's store and folders. It took 10 of 1,721 queries after 20 swaps, and no answer was wrong.

It is open. It is a race, and has no test yet.
