# H136: nested subqueries aborted a node

**Found by** a model tester, at b7e88470.

**How it showed.** A batch with 16 nested subqueries around a list of 4 MB took a node to 2.6 GB, and two aborted it at its documented bound.

**Cause.** Each level replaced the tokens of the one below by one, but kept their room while that was read.

**Fix.** The room is given back. It costs a copy of the remaining tokens.

**Test.** `test_nested_subqueries_hold_a_long_list_once`, which fails without the fix.
