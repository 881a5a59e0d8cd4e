# H792: trouble that all nodes share made them all unready

**Found by** a model tester, who checked [the rule for slow hosts](../slow-hosts.md). No release has the bug.

**How it showed.** All nodes were paused together for 60 ms in every 80, at 5 to 15 queries a second each. For about three seconds there were spells in which none was ready, although every query took under 0.1 s.

**Cause.** A node compared its own mean wait with the usual one, which has passed through two more means. With few calls that is two seconds old, so a wait that rose everywhere seemed too long on each node.

**Fix.** A node also passes its own wait through the same two means, and lags only if that is too long as well.
Comparing only that one made a slow node say so later, which took a simulated p99 over its bound.

**Test.** `h792_shared_trouble_makes_none_lag_at_any_rate_of_calls` in `crates/serving/src/routing/waits.rs`.
A second tester ran the first one's script on the first form of the fix, and no node was unready in 437 polls.
