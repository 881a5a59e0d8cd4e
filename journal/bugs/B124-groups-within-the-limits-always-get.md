# B124: groups within the limits always got 429, and large `mine` requests failed

**Found by** a model tester.

**How it showed.** An idle node refused 24 means of 100,000 groups, and 64 facets of 100,000 values, and advised a retry. Three of twelve requests for a million hits were cut with `overloaded`.

**Cause.** The estimate counted the groups twice beside their JSON. `mine` waited only for the memory of its hits, so all started, and each then held what the others needed.

**Fix.** Groups are counted once. Counts that no idle node could hold get 413. A large `mine` waits in line until an estimate of its peak fits beside the others', and leaves the line before it sends rows.

**Cost.** 64 facets of 100,000 values are still not answered in one query, which the limits now say. Answering them needs facets to be added up one at a time. The peak of `mine` is an estimate, and the line is that of one node.

**Tests.** `test_large_mines_wait_for_each_other` and `test_groups_at_the_limits_are_answered_and_what_can_never_fit_says_so` in `tests/test_long_waits.py`, and a unit test in `admission/memory.rs`.
