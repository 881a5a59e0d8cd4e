# W219: a watcher that turned to the old server spread a lost commit that it had not heard of

**Found by** a model, while fixing [W218](W218-a-watcher-turns-to-the-old-catalog.md).

**How it showed.** As W218, but an indexer on the old server indexed X only after the watcher had turned to that. Nodes on the new server served X for up to a minute.

**Cause.** The watcher sees a table without X and then one with it, just as with a real commit. A node believed that as of its own last read. Only its own next read can tell the two apart.

**Fix.** Two rules replace the dating of a peer's commits, which W210 and W218 had added.

1. A node moves to a version only after its own read has shown that snapshot on `main` (`servable` in `follow/table/serve.rs`). It mounts the version and takes up its share on its peers' word, so no other node waits for its catalog.
2. A peer's proof names the metadata file that it is about, and counts only if the node's own catalog has had that file (`KnowledgeSource::bear_out`). The version must be proved no older than the served one.

The first is a study's. It is not enough: a lost *rollback* leads to a snapshot that the node's own `main` has too. The second closes that, and every other lost commit without a sequence number.

**Twins.**

| Way | Finding |
|---|---|
| `exact` | A watcher resolved the lost snapshot for a node whose catalog lacked it. The node now needs the snapshot in its own read |
| `at_least`, the head of a subquery's table | They take only the served version |
| `ref`, `as_of` | They already needed an own read of the same file |
| A node that starts | It mounts the newest version to describe the table, and gives it no proof until the rules hold |
| A cursor or a resumed batch | It goes on with the snapshot that its first page named, as it does after a rollback |

**The first attempt,** fc3e9a59, checked each observation as it came, had nodes take turns at the watchers, and dated an unconfirmed snapshot as if it were lost. A model tester found three faults that need only an outage of some nodes' catalog, so it was undone.

| Its fault | Why it is gone | Test |
|---|---|---|
| A watcher passed its back-dated version on, and healthy nodes refused for 3 s | Nothing is back-dated, and each node proves a version by its own reads too | `test_nodes_without_their_catalog_cost_the_others_no_answer` |
| A node without its catalog served an old version under `max_staleness_ms`, after a rollback that its peers knew of | It serves that version so only while its peers show it on `main` | `test_a_node_without_its_catalog_serves_nothing_that_its_peers_saw_rolled_back` |
| Nodes whose catalog hung held all turns, so healthy ones refused `at_least` for 6 to 11 s | There are no turns. Each node has its own times, the number of nodes divided by 50 seconds apart | `test_nodes_whose_catalog_hangs_hold_up_no_other` |

**Cost.** A table gets up to 50 more loads a second while versions come. A node on which a query waits for a version reads at once, so clients that send `at_least` to every node cause one load for each node and version.
With 30 nodes and ten commits on a busy machine, the catalog had 32 loads a second in all, and each commit was searchable on every node within 3.8 s.
On 1,000 nodes a version waits for up to 20 s, and for 7 s on average, by arithmetic. That was not run. Owners do not plan for a version that others still serve, so it relies on their caches for that time.

A node that has lost its catalog no longer follows commits. It serves its version until the proof lapses, and refuses `at_least` a later one with `catalog_unavailable`.
`test_no_isolated_node_answers_from_the_past` demanded that it follow them, which is this bug. It now demands the old version with its age, and that refusal.
Two tests in `tests/faults/test_outages.py` and one in `tests/test_handover.py` demanded the same. They now demand that such a node hears of the version or keeps its own, and that all others serve it.
On a SQL catalog, Glue or Hive, a node that has lost the store cannot read the metadata file either, so the same holds for it.

**Tests.** The last three of `tests/changes/test_undone_commits.py` failed without the fix, except for the case of a node that starts, which was already sound. `test_all_nodes_check_each_version_at_a_bounded_rate` bounds the load.
