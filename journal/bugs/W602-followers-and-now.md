# W602: a follower never gave rows that came to match through `now()`

**Found by** a model tester, in release 0.6.0.

**How it showed.** A follower of `NOT reviewed AND captured_at < now() - INTERVAL 10 SECOND` gave nothing and kept running.

**Cause.** Each round tested the earlier snapshot with the present `now()`, so a row that had just aged had always "matched before". Only rows in changed segments were candidates, too.

**Fix.** `since.now` says what `now()` stood for in the earlier snapshot, and both followers send the last answer's. The candidates are then also the rows that pass only the present filter.
The tests that both filters make are left out of that difference, so the directory and the segments' bounds rule out most segments. The followers also [bring their own time](W921-a-follower-kept-a-wrong-time.md).

The snapshot's own commit time was no default for `since.now`. On an idle table, an older client would have got the same rows every second, and recorded exports would have repeated with other rows.

**Cost.** A follower whose filter uses `now()` searches the segments around that time in each round, also if nothing was committed.

**Tests.** `test_rows_come_to_match_with_time` in `tests/test_followers.py`, and `test_each_snapshot_has_its_own_time` in `tests/test_since.py`, which compares random queries with two scans.
