# H453: growth moves a tenth of the index at once

**Found by** [the second run on a billion rows](../billion-at-the-users-rates.md#the-second-run).

**How it shows.** At 800 queries a second, the nodes suddenly lacked 46 GB in the 170th second, and over 30 GB in the 340th. Each time, up to a third of the queries were refused for half a minute. Those 100 s had 12,775 of the ten minutes' 19,052 failures.

**Cause.** The bound on a node's load rises in steps, and each step places the last quarter of the segments anew. The two moments are those at which the table passed 31 and 32 times 2^25 rows. Copying, packing the narrow columns and the declined calls then take more cores than are free.
[An earlier entry](../what-ingest-costs-a-node.md#commits-move-old-segments) guessed under one core for these moves, on average. It was the burst that mattered.

**Tried.** [A bound that follows only the earlier parts](../billion-at-the-users-rates.md#a-placement-that-growth-never-moves) moves nothing on growth, but far more when an old segment goes or a node leaves.

**Fix.** The root stores [slots](../slots.md), which outlive their segments, and a new slot's owners depend only on those before it. Runs had the same bound, and have slots too. The price is [H540](H540-a-change-of-members-moves-more-of-a-grown-table.md).

**Tests.** Those in `crates/query/src/mount/parts/tests.rs` take a billion rows on 32 nodes through 800 versions, and no segment may move. One of them shows that the same check fails without the earlier version's slots.
`a_segment_keeps_its_slot_whichever_planner_publishes_the_next_version` in `crates/indexer/tests/indexer/changes.rs` holds the planner to them.
