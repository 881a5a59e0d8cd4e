# H900: a node kept forgetting that a peer was lost

**Found by** a model, in the logs of [a run on 1,008 nodes](../a-thousand-nodes.md).

**How it showed.** After a tenth of the nodes were killed, each survivor logged about 90 times that one of the same few peers had become suspect. So its queries kept calling dead nodes until gossip had dropped those.
A killed process refuses at once. A lost machine is silent, and by reading each such call would have waited for it anew.

**Cause.** A link is closed when it has not been used for a minute. That check began again with each new connection, and a failure had cleared the note of use. So a link that got no call within 250 ms of its failure was closed, and the suspicion went with it.

**Fix.** One timer runs for the link's whole life, and a failure keeps the note of use.

**Cost.** All nodes now keep trying to reach a lost member. So the pause between tries is 2 ms for each node, where that is over 250 ms, and among a thousand a node that is back can stay suspect for 2 s.

**Test.** `h900_a_dead_peer_that_nobody_calls_stays_suspect_while_it_is_a_member` in `crates/cluster/tests/calls.rs`.
