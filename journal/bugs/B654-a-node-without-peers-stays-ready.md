# B654: a node without peers stayed ready

**Found by** a model tester, in release 0.6.0.

**How it showed.** One of four nodes was cut off from the others, and kept its clients, the store and the catalog. It passed `/readyz`, and answered its share of the queries slowly from the store.

**Cause.** Such a node failed `/readyz` only if its memory was too small for the table. By itself it cannot tell its case from the death of all others, or from a fault of the whole network between nodes. In those cases it must stay ready.

**Fix.** The store is the witness. A node that has lost all its peers leaves a question in the first table's work folder, as the empty file `peers.wanted`. The watchers look for one while they miss a member, and answer it if they still have peers.
The node is not ready for 10 s after each answer, and asks again. The policy for query nodes already allows that name.

**Options that lost.** A node that has lost two peers or more could give up by itself, but a closed port between all nodes would then leave none ready. The others could write a sign of life for as long as they miss a node, which would be an hour of writes after each death.

**Cost.** For an hour after a node has vanished, the three watchers each make one more request of the store a second. A node that may not write the file stays ready, as before. So does one that has been alone for over an hour, and so do two that are cut off together.

**Test.** `test_b654_a_node_without_peers_is_not_ready_unless_the_others_have_none_either` in `tests/faults/test_cut_off.py`.
