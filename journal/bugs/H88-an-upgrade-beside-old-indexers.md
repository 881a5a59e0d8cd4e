# H88: an upgrade beside old indexers

**Found by** a model tester, at bfd5146d.

**How it showed.** Restarting one of two old indexers let the new ones store most indexes in the new format, which the old nodes refuse. And a cursor on a new node got no pin from old indexers, so an expiry ended it.

**Cause.** The upgrade took one look at the lease, which a stopping planner gives up some seconds before another takes it. Nodes asked for pins only in the new format's folder.

**Fix.** The lease must stay free for 12 s, or for 6 s if work waits, since an old indexer takes a free one within 10 s. A lease that ran out long ago needs no wait.
Nodes write every request to the folder of the state's format, and to today's. The second covers a node that has not read the state since the upgrade, whose reports of damage were a twin.

**Cost.** The first new indexer, or the first command that changes an old index, waits that long. An only indexer that is being restarted leaves no trace, so it counts as stopped.

**Tests.** `test_new_indexers_wait_for_an_old_one_that_takes_a_free_lease` and `test_new_nodes_ask_the_old_indexers_for_pins` in `tests/formats/test_old_indexers.py`.
The tester's first script looks for format 5 in the state, so it was run as a copy that accepts only format 4.
