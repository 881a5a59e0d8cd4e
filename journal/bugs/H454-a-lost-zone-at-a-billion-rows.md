# H454: a lost zone collapses the service at a billion rows (open)

**Found by** [three runs on a billion rows](../billion-at-the-users-rates.md).

**How it shows.** Without a zone, 76% of 800 queries a second failed in the second run, and 55% of 500. In the third, 59% of 800 failed on 32 nodes, and 43% on 48. No checked answer was wrong.
Six nodes on one machine [nearly bear the loss](../figures-of-0.6.md), with far smaller segments.

**One cause is fixed.** A spare copy was paced by its process's CPU time alone. The survivors' processes used 42 to 51% of machines that were nearly full, since the network's tunnel, the kernel and the hosts took the rest. So they went on copying 1.5 to 3.3 GB a second.
A process's waits for a core now count too. From the 30th second of the third run's loss, the survivors took in 0.8 to 1.0 GB a second. That run had other changes and other hosts, so this is not the fix's own gain.

**Two causes are left.** Both follow from the third run's logs and the code, and neither has been shown by a fix.

- **Strangers read the store for a last owner that is only swamped.** Once its queue passes 250 ms, it counts as crawling, and its replacements are made to answer cold. They then copy whole segments as missed ones, without a pace, and so swamp themselves.
  In the first minute the 22 survivors began 48 GB of such copies. They read 3.2 and 1.9 GB a second from the store in the first 20 s. A cold call on a segment of 750 MB costs far more than the eight warm ones that routing assumes.
- **Deputies multiply the calls to that owner.** A round offers each of a slow owner's segments to its deputy, which declines. Each declined call then comes back to the owner by itself. The survivors declined 4,600 to 9,000 calls a second.

**Tried.** A round that offers only one item, or asks only one deputy, gives the owner at most one further call. Both made the simulation's loss of a zone fail a few queries, where deputies do relieve a busy owner of small segments. So neither was kept.

**A likely fix** weighs a cold call and a deputy by the part's bytes, and sends all that a round's deputies decline in one call. The simulation needs large segments to judge it.

**Test.** `threads_that_wait_for_cores_count_for_more_cores_than_there_are` covers the fixed cause. The rest has none.

## The loop is gone, and the target is not met

A model showed this on one machine, and refuted the deputies as a cause. The fix is [one copy in each zone](../one-copy-a-zone.md), and no cold call while a node with a copy lives. On 24 nodes, 0.3 to 4% then failed, with a p99 of over 2 s.
It has not run on a billion rows. With two copies, a slow last owner still limits the cluster.

**Tests.** `lost_zone.rs` in the simulation, whose schedules collapse on the old policies. `however_slow_the_last_owner_is_no_other_node_is_called` in the router's tests, and `test_each_zone_holds_a_copy_so_nothing_is_copied_or_read_cold_when_two_are_lost`.

## No query fails now, and the p99 is still missed

[A log of every call](../slow-hosts.md) showed that coordinators kept forgetting a slow host, that such a host still coordinated, and that a long scan called all zones. With those fixed, no query failed in three runs, and the p99 was 315 to 572 ms.

**Cost.** A light query's long stage runs on a third of the nodes, so it takes longer on an idle cluster. `/readyz` fails on a node whose host keeps taking its cores.

**Tests.** `test_a_light_query_keeps_to_one_zone_also_in_a_long_stage`, `test_a_node_whose_host_keeps_stopping_it_is_not_ready_until_that_ends`, and those in `routing/waits.rs`. `with_two_copies_no_query_fails_either` is expected to fail. No test shows the missed p99, which the simulation meets.

## On an idle machine, and on a billion rows

The script that first showed it ran on an idle machine, with 24 nodes, 4M rows and two slow hosts, in turn with release 0.6.0. These are three runs of ea020cb7, from 3 s after each event. No answer was checked.

| Event | Failed in 0.6.0 | Failed now | p99 now, ms |
|---|---|---|---|
| The loss | 87 to 92% | None | 314, 323 and 467 |
| The loss under ingest | 57 to 61% | None, none and 1 of 3,105 | 384, 1,671 and 1,104 |
| The zone returns empty | 73 to 85% | 3.8, 11.7 and 7.7% | |

The script caps each node by the run's own CPU use, which gave the new build 5 to 21% more. Its verdict averages three phases, and so passes the return.
[On a billion rows](../billion-in-a-fleets-order.md#the-run), 19% failed without a zone, where 59% had.

## Why the load was uneven on a billion rows

The 42 survivors' processes used 0.8 to 1.8 cores each, in two groups. By the code, six stripes with three copies each had 54 owners, but only two of a further copy's three owners held it. So after the loss, about 24 nodes had all of `cells` and `marks`, which is two fifths of the work.
Now each owner holds it and is asked, which makes 36 after such a loss. No node holds more stripes than some did before, but a cluster of few nodes holds up to three tenths more in all.

The median of 2.2 s was spent in the coordinators' lines, which held 7 to 50 queries. [Full nodes now refuse](../full-nodes-refuse.md) instead. Neither change has run on a billion rows.
On 24 nodes with 2M rows whose survivors were 85% busy, no query failed with or without them, and the p99 was 610 to 810 ms either way. So the windows, which had fallen to 5 and now stay at 32, were not what made those queries late.

**Test.** `h454_the_owners_in_all_zones_hold_the_stripes_and_share_their_work`.

**On [a billion rows](../billion-with-paced-copies.md#the-run) after these changes,** 30% failed without a zone, nearly all by refusals of a few full nodes.
