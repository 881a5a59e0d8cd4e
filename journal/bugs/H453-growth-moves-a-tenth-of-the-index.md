# H453: growth moves a tenth of the index at once (open)

**Found by** [the second run on a billion rows](../billion-at-the-users-rates.md#the-second-run).

**How it shows.** At 800 queries a second, the nodes suddenly lacked 46 GB in the 170th second, and over 30 GB in the 340th. Each time, up to a third of the queries were refused for half a minute. Those 100 s had 12,775 of the ten minutes' 19,052 failures.

**Cause.** The bound on a node's load rises in steps, and each step places the last quarter of the segments anew. The two moments are those at which the table passed 31 and 32 times 2^25 rows. Copying, packing the narrow columns and the declined calls then take more cores than are free.
[An earlier entry](../what-ingest-costs-a-node.md#commits-move-old-segments) guessed under one core for these moves, on average. It was the burst that mattered.

**Tried.** [A bound that follows only the earlier parts](../billion-at-the-users-rates.md#a-placement-that-growth-never-moves) moves nothing on growth, but far more when an old segment goes or a node leaves.

**A likely fix** stores each segment's slot in the root, and lets a later segment reuse it.

**Test.** It has none.
