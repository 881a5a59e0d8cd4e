# H120: with more seeds, some simulated events miss their bounds (open)

**Found by** a model that ran the serving simulation's events with eight seeds, after an audit had noted that the tests run one. It has not been tried on real processes.

**How it shows.** Each event has 32 schedules. No lost zone misses a bound.

| Event | Schedules that miss | How |
|---|---|---|
| All restart, and a copy takes 6 s | 3 | Queries fail for 10 or 11 s, where 9 are allowed |
| All restart, and a copy takes 20 s | 1 | They fail for 31 s, where 30 are |
| The nodes are doubled and halved | 2 | One second has a p99 over 400 ms, and no query fails |
| Each node is replaced | 1 | The same |
| An overload | At least 2 | Up to about one more segment is copied, probably because the run has room for one more commit |

**Cause.** None has been traced. Before the fixes for H82 and H83, the first four events missed in 2, 1, 1 and 1 schedules.

**Test.** `such_a_restart_is_over_in_time_with_every_seed` in `crates/serving/tests/simulation/events.rs`, which is expected to fail. `SCHEDULES=8` shows the others.
