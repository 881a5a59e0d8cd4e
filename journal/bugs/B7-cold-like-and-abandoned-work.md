# B7: a cold `like` failed despite `allow_partial`, and some work ignores its deadline (partly open)

**Found by** model testers of queries and of stress, at release 0.3.0.

**How it showed.** With one of six segments unreadable, `like` a row of a healthy one timed out in the stage `prefetch`. Apart from that, a filter of 200,000 literals burns 13 CPU s after its 504.

**Cause.** While the example is read, all segments prefetch their matching rows, and that stage could not be partial. Planning and the matching of one segment are single computations that never look at the time.

**Fix.** A query that may skip does not prefetch. Letting the prefetch skip would have spent the query's time on the bad segment twice.
In a batch, the wait for memory to plan and the planning of the look-up of examples now end at their deadlines. Long facets count as long to parse.

**Still open.** Planning and matching still run to their end. No fix was tried.

**Cost.** A cold `like` with `allow_partial` takes one more wave.

**Tests.** The last in `tests/changes/test_partial_pages.py`, and `tests/test_abandoned_work.py`, which is expected to fail.
