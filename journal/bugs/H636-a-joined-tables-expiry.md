# H636: a joined tables expiry

**Found by** a model tester, in release 0.6.0.

**How it showed.** After an expiry of a joined table, a query for the head can get a final 410. Ask again.

**Cause.** `Sides::version_of` binds every side to its snapshot, even one that the request did not name. That did no harm to subqueries, but a join reads data files.

It is open. The first test of `tests/test_open_outages.py` is expected to fail.
