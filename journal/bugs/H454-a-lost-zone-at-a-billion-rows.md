# H454: a lost zone collapses the service at a billion rows (open)

**Found by** [both runs on a billion rows](../billion-at-the-users-rates.md).

**How it shows.** Without a zone, 76% of 800 queries a second failed, and 55% of 500. The survivors answered 130 to 270 a second, where two thirds of the cluster should bear over 500. An answer took over twice the CPU time at 800, and 1.7 times at 500. No checked answer was wrong.

**The likeliest cause** follows from the code and the counts, and has not been tested. A copy that replaces a lost owner's is meant for idle time, and all but stops once its *process* uses 60% of the cores.
The survivors' processes used 42 to 51%, while their machines were nearly full, since the network's tunnel, the kernel's threads and the hosts took the rest. At that share the pace allows 90 to 180 MB a second for each node, or 1.9 to 3.8 GB for all, and they took in 1.5 to 3.3.
Where the peer is busy, such a copy reads the store. So the pace should follow the node's waits for a core, which rose from 1 ms to 34 and 61.

**What else is known.**

- The survivors read 1.2 to 2.7 GB of the index a second from the store, although they should have held one whole copy. They declined 3,000 to 5,000 calls a second.
- It is not the slow hosts. The loss at 500 a second took the zone that had the four slowest.
- In a trial build of the first run, the log showed 14 copies of whole segments that queries had missed, within ten seconds. Some segments were begun on four or five nodes in turn. Such a copy has no pace and always reads the store, so it can make its node seem slow, and that can send the next segment to a stranger.
- The disks lacked 68 to 120 GB for two copies. By the end the index had 280 GB, for which the manual's rule asks 840, and all nodes had 768.

Six nodes on one machine [bear the loss](../events-at-the-peak.md#events) with much smaller segments. There a node has its core to itself. So the next step is to repeat that beside a busy loop that takes two fifths of each core, with `--log lakepin_query::residency=debug`.

**Test.** It has none.
