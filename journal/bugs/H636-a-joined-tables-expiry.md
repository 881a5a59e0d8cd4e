# H636: a joined tables expiry

**Found by** a model tester, in release 0.6.0.

**How it showed.** After an expiry of a joined table, a query for the head can get a final 410. Ask again.

It is open.
