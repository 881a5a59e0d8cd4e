# B652: aggregates over joins are refused

**Found by** a model tester, in release 0.6.0.

**How it showed.** An idle node always answered 429 to `count(DISTINCT ep.video)` of ten frames if the joined table had 990,000 keys. `avg(ep.seconds)` by `frame_index` got 413 on 10,000 episodes, for 150 groups.

**Cause.** There were two.

- The coordinator kept the room that it needs to merge a joined table's groups, which is twice their size, while it copied their values. The two together were over a client's share. No single reservation was, so the refusal advised a retry.
- Every joined expression was part of a key's class, also one that is only summed. Each episode had its own `seconds`, so the segments formed a group for each episode and frame index.

**Fix.** The room for merging is given back when the merge ends, and joined tables are read one at a time. A count whose parts together could never fit gets 413.
Numbers are now measured in the segments: a list gives each key its number, and a run of rows adds that times its length, exactly. Such a table no longer counts among the five parts of a group.

**What stays.** `count(DISTINCT)` of a joined column, and `min` and `max` of its texts, still split each group by the values, within the limit of 1,000,000, as the manual now says. The whole joined table is still read for ten frames. One whose texts do not fit gets 413.

**Cost.** Each joined number has its own list, which is sent to the nodes and looked up once for each segment. [The times](../charging-memory.md#cost) include one such query.

**Tests.** The last two in `tests/test_joins.py`. Its comparison with DuckDB covers the new path's answers.
