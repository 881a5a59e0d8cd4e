# H372: an overload while nodes leave is borne worse than before (open)

**Found by** a mistake in [the benchmark of events](../events-at-the-peak.md#events). Six of twelve nodes were stopped, and the others shared three cores, at about 120% of their peak.
Then 26 to 39% of the queries failed, and 86 to 109 a second were answered in time. At bb048b95, 4 to 9% failed, and 154 to 199 were in time.

**Cause.** It is not traced. A query took 12 to 15 CPU ms, where it took 8 before the event. A halving that leaves enough cores has not been timed on this code.

**Tests.** It has none. In `doubled` of `bench/events.py`, let every second node leave.
