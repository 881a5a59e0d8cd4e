# H636: the expiry of a joined table ended a query for the head

**Found by** a model tester, in release 0.6.0.

**How it showed.** After an expiry of a joined table, a query for the head could get a final 410. So could a join of a table with itself.

**Cause.** `Sides::version_of` bound every side to its snapshot, even one that the request did not name. That did no harm to subqueries, but a join reads data files.

**Fix.** A first page treats a joined head as it treats the searched one. It waits for the node to serve a later version and starts again, or gets a 503. Later pages, batches and `mine` stay with the snapshots that they have begun.

**A first attempt** waited inside the query. That kept its place in the lane, and the deadline's own error then hid the cause.

**Test.** `test_a_query_for_the_head_outlasts_the_expiry_of_a_joined_table` in `tests/test_joins_under_change.py`.
