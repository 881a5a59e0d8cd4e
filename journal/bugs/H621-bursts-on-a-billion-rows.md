# H621: bursts on a billion rows

**Found by** a model tester, in release 0.6.0.

**How it showed.** On a billion rows with no fault, 1.7% of the queries fail, in bursts.

It is open.

[A later run](../billion-in-a-fleets-order.md#what-stands-in-the-way) failed 0.03% with disks that were not full. Its bursts still gave a p99 of 1.8 s, and three of five fell together with nodes that copied new segments.
