# W210: a restarted watcher made nodes serve a snapshot that a failover had lost

**Found by** a model tester, at b7e88470.

**How it showed.** The catalog failed over to a replica that lacked the last commit, and the watchers stayed on the old server. The other nodes rightly refused until the watchers restarted. They then served the lost snapshot as fresh.

**Cause.** A node believed a peer's later commits unless the peer had known of them before the node's own read. A peer that had just started, or had been paused, had only just learnt of them.

**Fix.** The burden of proof is turned round (`follow/knowledge/source.rs`). A peer tells, for each metadata file, when it last saw that no later one existed. Its later commits count only as of that time, and not at all if it never saw that.

**Cost.** A node reads the table itself once if all its watchers have restarted or been away over a commit. The peers' protocol has a new field.

**What stays.** A watcher whose address leads first to the new server and then to the old one sees the lost commit as a new one. That is [W218](W218-a-watcher-turns-to-the-old-catalog.md).

**Tests.** `test_watchers_that_restart_on_the_old_catalog_bring_back_no_lost_commit` in `tests/changes/test_undone_commits.py`, which failed without the fix.

**Since then** [W219](W219-a-lost-commit-that-no-node-knew-of.md)'s rules have replaced that code.
