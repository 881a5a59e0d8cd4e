# W219: a watcher that turned to the old server spread a lost commit that it had not heard of

**Found by** a model, while fixing [W218](W218-a-watcher-turns-to-the-old-catalog.md).

**How it showed.** As W218, but an indexer on the old server indexed X only after the watcher had turned to that. Nodes on the new server served X for up to a minute. They also served a lost rollback, which has no sequence number.

**Cause.** The watcher saw a table without X and then one with it, just as with a real commit. A node believed that as of its own last read.

**Fix.** A node reads the table itself before it takes in a peer's version of a new head (`follow/observer/confirming.rs`). If its catalog lacks the peer's metadata file, it takes in nothing.

If the read fails or takes over 5 s, the version is hearsay. Even a lost commit was made after the last one that the node has read, so its age counts from the last read before that one, the node's own or a peer's.
The node moves to it only if that makes it fresh, or no older than what it serves. Such an answer can be of a lost commit, but of one that was the head within the request's bound, as after a rollback that a node has not heard of.

A watcher whose own catalog has gone back passes on no proof from before that. This covers one that turns to the old server and back again, and has no test.

**What lost.** A node without its catalog could refuse every new version. It would then fail `at_least` in each ordinary fault of its own connection.

**Cost in requests.** Each node that is no watcher loads the table once more for each indexed snapshot. With 17 nodes and 20 commits in 40 s, each of those made 22 to 27 loads, and 4 to 7 before. The watchers made 200 each, as before.
At 1,000 nodes and a commit every 10 s, that computes to 100 loads a second beside the earlier 65. A merge costs none. In a cluster of over 15 nodes, they take turns for it, twelve at a time.
A version is served later by that wait and that load, which was not measured on a large cluster.

**Cost in availability.** A node that alone has lost the catalog can refuse sooner than after 35 s. If the table had been idle, it stays on its version, so it refuses `at_least` of later snapshots.

**Tests.** `test_no_lost_commit_comes_back_that_is_indexed_only_after_the_watchers_turn` and `test_no_lost_rollback_comes_back` in `tests/changes/test_undone_commits.py`,
and `test_a_node_without_its_catalog_dates_new_commits_as_if_a_failover_had_lost_them`. All failed without the fix.
