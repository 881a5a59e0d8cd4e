# B661: eased fault tests

**Found by** a model tester, in release 0.6.0.

**How it showed.** Some fault tests are less strict than in 0.5.0, and most run with the consent to commits.

It is open. The fixes since 0.6.0 have added these, by the reading of models that did not write them:

| Test | How it is weaker |
|---|---|
| The serving simulation with two copies | Refusals may last 15 s, and two slow owners may limit the cluster. The old bounds stand as expected failures of H83 and H74 |
| Groups of replicas | Its disks have 6 shares in place of 2.3 |
| The router that forgets stalls | It need only be 10 ms worse, in place of 20 |
| Three former expected failures | They pass on 24 of 200 streams, and on 11 of 49 seeds without commits |
| `greedy_clients_split_by_cost_what_a_modest_one_leaves` | Its seed gave 253 ms against 250. It now allows four misses in 24 seeds, where the old code had six |
| The test of replicas on 24 real nodes | Waits no longer call for replicas, so it failed on shared cores. It now has its own, and asks the six nodes that turn to a group first. Its bounds are the same |
| `protocol/invariants.rs` | It forgives all claims on tags while the table has no stamp, and not only before the first |
| `identity/promises.rs` | It excuses [B720](B720-a-clones-index-serves-production.md) after the loss of the registry |
| `restore_histories.rs`, which is new | It excuses two situations in which 3 of 8,000 seeds failed |

Nobody but their authors has checked the replaced tests of W580 and H452 in the corpus, or that of the windows' edges.
