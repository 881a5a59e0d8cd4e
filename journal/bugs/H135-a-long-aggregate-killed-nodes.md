# H135: one long aggregate killed every node

**Found by** a model tester, at b7e88470.

**How it showed.** `count(DISTINCT id+1+1…)` with 3,000 terms overflowed a node's stack, and the client's retries then ended the others. So did a valid `sum(CASE WHEN …)` with 10,000 terms.

**Cause.** Both forms cloned the parsed tree, which recurses with more stack than is set aside for dropping it.

**Fix.** They only borrow it. No other code of the filters clones a tree. It costs nothing. At first it also refused `count()`, as a model tester found.

**Test.** `test_a_long_chain_in_an_aggregate_ends_no_node`, which fails without the fix.
