# B211: groups by two lists with many values missed the deadline

**Found by** a model tester, at e6a7a131.

**How it showed.** With 50,000 tags in each of two lists, 10,000 matching rows got 504. The same values as scalars took under half a second.

**Cause.** `Splitter::split` and `count_by` intersected each group with every value's set.

**Fix.** Once small groups have cost as many intersections as the matching rows have elements in a list, that list is inverted. A small group is then split only by the values that its rows have, in the same order as before.

**Cost.** Such a query holds 8 bytes for each of those elements, which count against its memory.

**Tests.** `test_groups_by_two_lists_cost_no_more_than_their_rows` fails without the fix. `test_groups_by_lists_of_many_values_equal_duckdb` checks the answers.
