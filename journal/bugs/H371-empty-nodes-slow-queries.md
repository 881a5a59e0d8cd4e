# H371: nodes that start empty slow the cluster's queries (open)

**Found by** [the benchmark of events](../events-at-the-peak.md#events). At 60% of the peak, a zone that returns empty, a replacement of each node and a doubling all raise a query's CPU time by 36 to 65%. The p99 is then 420 to 900 ms.
In one run of three, on a disturbed machine, 6% of the queries failed after the return and 2% during the replacement. The old commit's cost rose about as much.

**Cause.** It is not traced. The figure includes the copying of up to a gigabyte for each node, on the cores that serve the queries. In the last two events, the new nodes also shared the old ones' cores.

**Tests.** It has none. `bench/events.py --event killed replaced doubled` shows it.

Since [one copy in each zone](../one-copy-a-zone.md), no query is sent to a joining node before that has told of its copy. A returning zone still raised the CPU time of a query by 40 to 85%, while it copied 45 MB a second.
