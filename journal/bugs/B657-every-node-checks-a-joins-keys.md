# B657: every node checks a joins keys

**Found by** a model tester, in release 0.6.0.

**How it showed.** Every node fetches all of a join's keys again after each commit to the joined table.

**Cause.** `Joins::check_keys` lists all keys at the coordinator, to see that none comes twice, and only that node keeps the result.

It is open. `test_one_node_checks_the_keys_of_a_joined_table` in `tests/test_open_outages.py` is expected to fail.
