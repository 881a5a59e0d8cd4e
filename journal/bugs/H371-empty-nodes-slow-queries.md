# H371: nodes that start empty slow the cluster's queries

**Found by** [the benchmark of events](../events-at-the-peak.md#events). At 60% of the peak, a zone that returns empty, a replacement of each node and a doubling all raise a query's CPU time by 36 to 65%. The p99 is then 420 to 900 ms.
In one run of three, on a disturbed machine, 6% of the queries failed after the return and 2% during the replacement. The old commit's cost rose about as much.

**Cause.** The figure includes the copying of up to a gigabyte for each node, on the cores that serve the queries. In the last two events, the new nodes also shared the old ones' cores.

**Fix.** Narrow columns come from peers, and a sender takes only what its queries leave. [Copies in spare time](../copies-in-spare-time.md) has the rules and the figures.

**Cost.** A zone refills more slowly beside busy survivors. With two copies, senders are nearly as hasty as before.

**Tests.** `test_a_new_node_takes_its_narrow_columns_from_its_peers`, and `copies_take_what_queries_leave_however_slow_the_cores_are_and_never_stop`. `bench/events.py --event killed replaced doubled` shows it.

Since [one copy in each zone](../one-copy-a-zone.md), no query is sent to a joining node before that has told of its copy. A returning zone still raised the CPU time of a query by 40 to 85%, while it copied 45 MB a second.

## Two causes

They come from a log of every call, while 8 of 24 capped nodes returned empty beside a store of 25 MB/s. Nothing failed in that run, but the p99 was 1.5 s. In a later run, whose queries were dearer, 6.6% failed.

- **The new nodes read their narrow columns from the store,** and give way only when that refuses a read. A late query waited 373 ms for its rows, where 120 is usual.
- **The senders are loaded.** A node paces its chunks only at moments when calls wait 10 ms, and then at 256 MB/s for each core, whatever it really has.

A trial allowed two store reads a second, and 16 MB/s from a sender whose mean call waited. Its p99 was 562 ms, in one run. It was not kept, since the first is a constant that suits only that store, and the second [recovers too late with two copies](../one-copy-a-zone.md#options-that-lost).

**On [a billion rows](../billion-with-paced-copies.md#the-run) after these changes,** the refill took 342 s, and 23% of the queries failed in its first three minutes.
