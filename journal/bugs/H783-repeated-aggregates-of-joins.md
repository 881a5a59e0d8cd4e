# H783: repeated aggregates of joined columns are slow

**Found by** a model tester who checked the fix of [B652](B652-aggregates-over-joins-are-refused.md), which caused it.

**How it shows.** With 150,000 joined keys of 272 bytes and a cache of 512 MiB, a repeat of eight `max(ep.cN)` took 8 to 54 s on a busy machine. Release 0.6.0 took 0.01 to 0.15 s, and one aggregate still takes 0.01 s.

**Cause,** by reading. Each joined number has its own list of all the keys, and those lists no longer fit the cache. They should share one.

The fix stays, since before it such queries could be refused for good. This is open, and has no test yet.
