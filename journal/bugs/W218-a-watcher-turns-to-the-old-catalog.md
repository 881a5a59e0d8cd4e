# W218: a watcher that turned to the old server took a lost commit for a new one

**Found by** a model, while fixing [W210](W210-restarted-watcher-brings-back-a-lost-commit.md).

**How it showed.** A failover had lost commit X, which was indexed. A watcher's address led to the new server and then to the old one. A node that was still on the new server served X as fresh.

**Cause.** The watcher took its read of the new server for one at which X was yet to come, although the index's state showed that X had been made.

**Fix.** A read that lacks a sequence number which the node knows of shows no commit to be yet to come (`KnowledgeSource::note_loss`).

**Since then** [W219](W219-a-lost-commit-that-no-node-knew-of.md)'s rules have replaced that code, and its cost.

**Cost.** After a restore, each node reads the table itself at each commit, until the table has passed its earlier sequence number.

**Test.** `test_watchers_that_turn_to_the_old_catalog_bring_back_no_lost_commit`, which failed without the fix.
