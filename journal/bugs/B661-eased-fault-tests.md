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

## Changed with the work on speed

| Test | Change | Checked by a model tester |
|---|---|---|
| Four cases of `crates/corpus/tests/small.rs` | Their limits on work rose by 11 to 100% with the fix of W781 | As strict on recall, and looser on work |
| Steady times in narrow columns | 512 may take 307 bytes, where it was 64. Nothing checks any longer that texts of digits shrink | Not weaker about answers |
| `answering_nodes` in `test_handover.py` | It asks with bulk priority | It no longer covers light queries |
| The simulation's balancer | It passes over lagging nodes at once | Its figures assume such a balancer |
| Seed 6147 of the small disks | It failed 0.52 against 0.5 with short lines, and is now judged by the mean of 100 streams. That eases it, and an expected failure of H74 keeps the old bound | Looser, since nothing else bounds one stream |
| `check_copies_of_overload` | It compares each segment, and not their total | Stricter, but for the last segment |
| `test_rows_come_to_match_with_time` | It demanded an order of two rows that follows their files' random names, and failed three runs in eight | It no longer checks any order, which nothing promises |
| H769's expected failure | It compared with a file that is itself read twice at times, and so missed the bug in half of the runs | As strict |
| Three cases of `small.rs` again | Their limits on cells rose by 11 to 13% with the fix of W810 | No |
