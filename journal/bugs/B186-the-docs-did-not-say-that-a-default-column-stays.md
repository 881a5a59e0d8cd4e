# B186: the docs did not say that a default column stays first

**Found by** a model tester, at b7e88470.

**How it showed.** On an index of `embedding,second`, `alter --vector second,embedding` said that nothing changes, and queries kept their default. The docs let one expect the new order.

**Cause.** A default stays for as long as its column is indexed, so that listing a further camera first moves no client to it. Released versions do so, and a test demands it. The docs left that rule out.

**Fix.** The docs state it. Following the order would silently change the answers of scripts that repeat such an alter today.

**Test.** `test_alter_edits_single_columns_and_prints_every_change` shows the rule. The program has not changed.
