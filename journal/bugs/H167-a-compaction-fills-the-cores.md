# H167: a compaction fills the cores at the user's rates (open)

**Found by** a model that ran the reference benchmark on 20M rows, with 800 queries and 200,000 new rows a second, at bb048b95. Up to half of the queries failed.

**How it shows.** With rows in the order of their episodes it no longer does. With `--streams 6667`, [the p99 is 0.9 to 1.6 s](../figures-of-0.6.md), and up to 0.6% of the queries are refused.
The slow seconds begin with the first compaction. A query then makes twice the reads of the store, and the indexers take twice the CPU time. The cause has not been traced.

**Test.** It has none, since only a benchmark on idle cores shows it.
