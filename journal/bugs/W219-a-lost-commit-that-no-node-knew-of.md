# W219: a watcher that turns to the old server spreads a lost commit that it had not heard of (open)

**Found by** a model, while fixing [W218](W218-a-watcher-turns-to-the-old-catalog.md).

**How it shows.** As W218, but an indexer on the old server indexes X only after the watcher has turned to that. Nodes on the new server serve X for up to a minute.
By reading, the same holds for a lost commit without a sequence number, such as a rollback or any commit to a table of format 1.

**Cause.** The watcher sees a table without X and then one with it, just as with a real commit. A node believes that as of its own last read (`follow/knowledge/source.rs`).

**An attempt that was undone.** Only the node's own read can tell the two apart. In fc3e9a59, a node read the table before it served a head that it had only heard of, and nodes took turns for that. If the read failed, it dated the snapshot as if it had been lost.
That passed the test below, and took a node from 4 to 7 loads to 22 to 27 for 20 commits. But a model tester found three faults that need only an ordinary outage of some nodes' catalog, so they were worse than this bug:

- A watcher passed its back-dated version on, and healthy nodes refused plain queries for 3 s.
- A node without its catalog stayed on an old version, and served it under `max_staleness_ms` after a rollback that its peers knew of.
- Nodes whose catalog hung held all turns, so healthy ones refused `at_least` for 6 to 11 s.

Each of those may have a fix, which was not tried.

**Test.** `test_no_lost_commit_comes_back_that_is_indexed_only_after_the_watchers_turn` is expected to fail.
