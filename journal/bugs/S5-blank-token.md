# S5: a token of only white space let anyone in

**Found by** a model tester.

**How it showed.** With a line break as `LAKEPIN_TOKEN`, `Bearer` and a no-break space passed as the operator.

**Cause.** The check at the start did not trim the token, and the comparison did.

**Fix.** The token is trimmed in one place. A node refuses to start with a blank one, since taking it for none would open a node that was meant to be closed.

**Twins.** A blank cluster key counted as a secret too, and is refused likewise.

**Cost.** None.

**Tests.** `test_a_node_that_would_be_more_open_than_meant_does_not_start` in `tests/test_access.py`.
