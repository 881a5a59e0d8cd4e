# B211: groups by two lists with many values miss the deadline (open)

**Found by** a model tester, at e6a7a131.

**How it shows.** With 50,000 tags in each of two lists, 10,000 matching rows get 504. The same values as scalars take under half a second.

**Cause.** `Splitter::split` and `count_by` intersect each group with every value's set.

**Next step.** No fix was tried. Each list could be inverted once over the matching rows, so that a group is split only by its own values.

**Test.** `test_groups_by_two_lists_cost_no_more_than_their_rows` is expected to fail.
