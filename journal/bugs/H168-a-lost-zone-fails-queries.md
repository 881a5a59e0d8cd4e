# H168: a lost zone fails queries at half of the peak (partly open)

**Found by** a model's study of bb048b95, in which a killed zone failed 28% of the queries at half of the peak.

**Cause and fix.** [Taking turns](../taking-turns.md) has the six causes, the rules that cure four of them, and the figures.

**Still open.** On disks that cannot hold two copies and the short columns, the survivors give the columns' room to segments. Each fetch of a row then decodes whole pages, and a query's cost doubles.

**Tests.** `at_three_fifths_of_the_peak_a_lost_zone_or_a_slow_node_fails_no_query_elsewhere` in the serving simulation. The open part has none, since the simulation has no columns.

With [one copy in each zone](../one-copy-a-zone.md), a loss needs no further room. Clusters on smaller disks were not measured again.
