# H167: a compaction fills the cores at the user's rates (open)

**Found by** a model that ran the reference benchmark on 20M rows, with 800 queries and 200,000 new rows a second, at bb048b95. Up to half of the queries failed.

**How it shows.** The nodes take about 11 of 22 cores, and 14 to 17 from a compaction on. The indexers take 6. The rise has not been traced.

**Test.** It has none, since only a benchmark on idle cores shows it.
