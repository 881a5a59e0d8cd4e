# H168: a lost zone fails queries at half of the peak (partly open)

**Found by** a model's study of bb048b95, in which a killed zone failed 28% of the queries at half of the peak.

**Cause and fix.** [Taking turns](../taking-turns.md) has the six causes, the rules that cure four of them, and the figures.

**Still open.** On disks that cannot hold two copies and the short columns, the survivors give the columns' room to segments. Each fetch of a row then decodes whole pages, and a query's cost doubles.

**Tests.** `at_three_fifths_of_the_peak_a_lost_zone_or_a_slow_node_fails_no_query_elsewhere` in the serving simulation. For the open part, `test_on_disks_under_two_copies_the_short_columns_outlast_a_lost_zone` is expected to fail. Its survivors lack room even for one copy, since with just one it failed only in most runs.

With [one copy in each zone](../one-copy-a-zone.md), a loss needs no further room. These are single runs on smaller disks, with capped nodes, 4M rows, no ingest and no slow host.

| Disks | Nodes, and how busy | Failed in the first and second 12 s | Rows read, MB a second |
|---|---|---|---|
| 1.9 times the index | 6, 36% | None | 4, and then 6 and 5 |
| 1.56 times | 12, 45% | 6.9 and 2.2% | 6, and then 113 and 45 |

In the second, the survivors have room for one copy and hardly more, so no plan could keep the columns too. Only a cheaper fetch of a row without its columns would help, and that was not tried.
