# H783: repeated aggregates of joined columns are slow

**Found by** a model tester who checked the fix of [B652](B652-aggregates-over-joins-are-refused.md), which caused it.

**How it showed.** With 150,000 joined keys of 272 bytes and a cache of 512 MiB, a repeat of eight `max(ep.cN)` took 8 to 54 s on a busy machine. Release 0.6.0 took 0.01 to 0.15 s.

**Cause.** Each joined number had its own list of all the keys. Those lists no longer fitted the cache, so each query made them again.

**Fix.** A query makes one list for each joined table. Each key is followed by all its numbers, and a lookup names its place among them.

**Cost.** Queries share a list only if they measure the same expressions, as in 0.6.0. A condition on a joined column still has a list of its own, and `sum` and `avg` test for null with one.

**Test.** `test_h783_…` in `tests/test_joins.py` counts the bytes of keys that the nodes fetch for eight columns. They were 11.6 MB, and are now under 3 MB.
