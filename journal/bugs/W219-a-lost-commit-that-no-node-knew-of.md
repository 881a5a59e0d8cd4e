# W219: a watcher that turns to the old server spreads a lost commit that it had not heard of (open)

**Found by** a model, while fixing [W218](W218-a-watcher-turns-to-the-old-catalog.md).

**How it shows.** As W218, but an indexer on the old server indexes X only after the watcher has turned to that. Nodes on the new server serve X for up to a minute.
By reading, the same holds for a lost commit without a sequence number, such as a rollback or any commit to a table of format 1.

**Cause.** The watcher sees a table without X and then one with it, just as with a real commit. A node believes that as of its own last read (`follow/knowledge/source.rs`).

**Likely fix.** Only the node's own read can tell the two apart, so it would have to read the table before it serves each new version. [W145](W145-failover-of-rest-or-hive.md) weighs that cost. This has not been tried.

**Test.** `test_no_lost_commit_comes_back_that_is_indexed_only_after_the_watchers_turn` is expected to fail.
