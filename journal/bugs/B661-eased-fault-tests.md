# B661: eased fault tests

**Found by** a model tester, in release 0.6.0.

**How it showed.** Some fault tests are less strict than in 0.5.0, and most run with the consent to commits.

It is open, for what the last column lists and for the two tables after it. Nobody but their author, a model, has checked these replacements.

| Eased in 0.6.0 | Now | Still weaker |
|---|---|---|
| [The histories' rule on recall](B400-one-missed-row-failed-a-history.md) | The old rule was unsound, so the new one stays, and gets more pages. Under its faults, the large table's history reads 240 more searches one hit at a time. Their later pages are a kind of their own, which must have 200 pages. One run had 410, with a recall of 0.985 | A kind with under 200 hits still fails only at 11 missed rows. The small tables' histories have no such searches |
| [The upheavals' last overwrite](B521-a-hold-of-a-second-needs-a-quick-machine.md) | It is back. Its pin must go with no further commit, and an expiry follows | An indexer with the real hold serves it, and the one with a hold of 1 s only cleans up |
| The audit's tag | It is a tag again, beside the branch. It is moved and kept anew under the faults, and may get `not_found` only in between. Every node must serve both names at the end | |
| The audit's rate | The default is still 80 a second | No full run at that rate has passed since. On four crowded cores and a debug build, two of three runs of 60 to 120 s, at 30 to 40 a second, had under half answered. None had a wrong answer |
| A node that leaves | The old bounds hold with two zones, where 1.18 and 1.00 shares move | Without zones, 1.99 and 1.55 move. That is the price of [the sides](../taking-turns.md), and an expected failure keeps the old bound |
| The planted bug `NeverForgets` | One death catches it, on three nodes and in six streams of six | It was four nodes, where four streams of six catch it |
| The planted bug `OverlooksOwnQueue` | It is back in the simulation | It does harm only from a load of 1.65 on, where it was 1.4. The sound system must now bear 1.7 too |
| The planted bug `ForgetsStalls` | It must break the sound router's own bound again | In one of 16 streams, and not in a fixed one |
| The consent to commits | The harness gives none unless a test asks. 58 modules have changed their mode, and each was run so | The others ask for it. They are `changes`, `catalogs`, `formats`, the tests that judge time, those that keep or expire snapshots, and some long ones that were not tried |
| The audit and `tests/promises` | Both run in both modes. Without the consent, `promises` allows lakepin no commit at all | Without commits, `promises` has faults but no upheavals, and `tests/upheavals` does not run |
| The README's first command | The demo's test reads it from the README, and chooses the program as cargo does. It fails without `default-run` | It builds no release |

**The pin that stayed** is no fault that can be removed. On REST, a later commit that only releases a pin can fail a writer's open transaction ([H7](H7-lakepin-stops-the-writers.md)), and `test_on_rest_a_pin_goes_only_when_no_staged_snapshot_can_be_a_minute_old` demands that it stay.
It goes with the writers' next commit, and has a maximum age of a hold and ten minutes. So only an expiry that ignores the ages of tags keeps its files for as long as the table is idle.

**A wrong try.** The overwrite was first served by the indexers that were running, which were then killed. With no work waiting, the next took over too late for the 45 s on REST. The indexer is now stopped, and so gives up its lease.

## Changed with the fixes since 0.6.0

They have added these, by the reading of models that did not write them:

| Test | How it is weaker |
|---|---|
| The serving simulation with two copies | Refusals may last 15 s, and two slow owners may limit the cluster. The old bounds stand as expected failures of H83 and H74 |
| Groups of replicas | Its disks have 6 shares in place of 2.3 |
| Three former expected failures | They pass on 24 of 200 streams, and on 11 of 49 seeds without commits |
| `greedy_clients_split_by_cost_what_a_modest_one_leaves` | Its seed gave 253 ms against 250. It now allows four misses in 24 seeds, where the old code had six |
| The test of replicas on 24 real nodes | Waits no longer call for replicas, so it failed on shared cores. It now has its own, and asks the six nodes that turn to a group first. Its bounds are the same |
| `protocol/invariants.rs` | It forgives all claims on tags while the table has no stamp, and not only before the first |
| `identity/promises.rs` | It excuses [B720](B720-a-clones-index-serves-production.md) after the loss of the registry |
| `restore_histories.rs`, which is new | It excuses two situations in which 3 of 8,000 seeds failed |

Nobody but their authors has checked the replaced tests of W580 and H452 in the corpus, or that of the windows' edges.

## Replaced with the fixes of B651 and B657

A model that did not write them has read these.

| Test | Verdict |
|---|---|
| The check of a join's keys | Stricter on answers, which it compares with a scan. On work it asks for something else: no test expects a second node to be spared its first check any more |
| `since` of an expired snapshot | It demands the same error. But it waits 120 s under a hold of 2 s, so it does not bound when that comes |
| The Python follower's helper | Stricter. It reads on to the last row, so it would see a row twice |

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
