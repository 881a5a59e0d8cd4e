# B195: `lakepin queries` does not name the greedy client

**Found by** `test_a_greedy_client`, which failed once on a busy machine, and again on one core beside eight busy loops.

**How it showed.** `LakepinGreedyClient` fired and said that `lakepin queries` names the client. That list began with a modest one.

**Cause.** The alert counts queries in line, and the list went by CPU time. Queries that stand in line on a starved node have had little of that.

**Fix.** The list shows how many queries each client has in line. Those with more than the alert's 16 come first.

**Cost.** The costliest client is then second.

**Test.** `test_the_client_that_fills_the_line_is_listed_first`, which fails on the earlier build.
