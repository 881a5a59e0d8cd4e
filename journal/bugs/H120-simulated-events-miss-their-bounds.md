# H120: with more seeds, some simulated events miss their bounds

**Found by** a model that ran the serving simulation's events with eight seeds, after an audit had noted that the tests run one. It has not been tried on real processes.

**How it showed.** Each event has 32 schedules. No lost zone misses a bound.

| Event | Schedules that miss | How |
|---|---|---|
| All restart, and a copy takes 6 s | 3 | Queries fail for 10 or 11 s, where 9 are allowed |
| All restart, and a copy takes 20 s | 1 | They fail for 31 s, where 30 are |
| The nodes are doubled and halved | 2 | One second has a p99 over 400 ms, and no query fails |
| Each node is replaced | 1 | The same |
| An overload | At least 2 | Up to about one more segment is copied |

## The restarts, which are fixed

In the traced runs, the first owners had their copies in time. Queries failed afterwards, while the lines that had formed meanwhile were being emptied.

| Cause | Fix |
|---|---|
| That rush made warm owners seem away, so calls were forced on cold nodes. While all start, those may read only a sixteenth of what they copy, so the calls waited for seconds and filled their memory | While all nodes start, a node is not made to read the store unless the earlier ones on the route are lost, have failed or lack room |
| The busiest node counted its whole backlog of searches against its own queries. Other nodes took the room that it made, so its window fell to two, and it refused queries beside idle cores | That backlog counts for at most twice the mean wait of the query's calls. The waits of a coordinator's own work still count in full |

The model gave a coordinator's backlog to admission as the node does, and was changed with it. The judge, the workload and the seeds are as they were.
With a copy of 6 s, a prototype with the second fix alone missed in 3 of 64 schedules, and with both in none of 128. The final code misses in none of the 32 of either restart, or of the replacement of each node, whose miss was not traced.

**Other ways.** Letting second owners read more moved the failures to full memory. Counting a line as stuck only while the cores are full changed nothing.

**Cost.** While all nodes start, a stalled read of the store is not repeated on another cold node, and a paused owner holds its calls up for a second.
A node that has been cut off empties its line faster. At half of the peak, that lifted the others' p99 from 238 to 287 ms on average.

## Doubling and halving, which is fixed

Two of 32 schedules had one slow second. A commit came within half a second of the stop of twelve nodes, and the two nodes that had copied its segment were no longer on the route.
A version's placement learned its former owners from the served version's, which lacks the new segment. It now learns them from its own earlier placement, and 88 of 88 schedules pass.

## The overload, which is fixed

In the two worst of 24 schedules, one and two of 72 segments were copied because queries had missed them on a further node. Swamped owners had passed for lost.
[Now](../one-copy-a-zone.md) no other node is called while one with a copy lives, and a silence must be long beside the queues. `an_overload_copies_nothing_with_every_seed` allows no copy and no cold read in 44 schedules.

**Tests.** `such_a_restart_is_over_in_time_with_every_seed` in `crates/serving/tests/simulation/events.rs` failed before. So did `the_nodes_are_doubled_and_halved_without_one_with_every_seed`.
`a_nodes_backlog_narrows_its_window_only_if_its_calls_meet_queues_too` is in `crates/serving/src/admission/tests.rs`.

Two planted bugs did too little harm after these fixes and that for H121, and so were no longer caught.
Without replicas, queries became slow but none failed, so `groups_of_replicas_bear_twice_the_load_of_the_nodes_that_a_table_needs` now forbids a slow second as well as a failure.
`ForgetsStalls` gave a p99 of 263 ms, where the test's bound was 265. That bound is now 240 ms, which the sound router must keep too.
