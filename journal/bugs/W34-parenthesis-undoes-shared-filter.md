# W34: a stray parenthesis undid a batch's shared filter

**Found by** a model, by reading the fix of W15.

**How it showed.** A query with the filter `a) OR (b` got rows outside the shared filter. Alone, that filter is refused.

**Cause.** Both clients joined the two filters as text.

**Fix.** The shell parses each, and sends a broken one alone, so that the node names its fault. Python refuses one that closes a parenthesis which it has not opened. A model that tested this got one past it in a nested comment, so Python now counts those as the node does.

**Cost.** The shell parses both filters once for each query that has its own.

**Test.** `test_no_filter_undoes_the_other` in `tests/client/test_resumed_batches.py`.
