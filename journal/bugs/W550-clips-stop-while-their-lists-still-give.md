# W550: clips by example had a recall of 0.90 under a filter

**Found by** the histories' checker, when it learnt clips by example. No release had it.

**How it showed.** On the histories' table of 160,000 rows, examples had a recall of 0.99 alone, 0.957 beside words, and 0.90 to 0.95 beside the narrower filters. The tests had measured recall only without a filter, or on tables so small that every group was scored.

**Cause.** A search went deeper only if two of the eleven best clips came from the last third of its list. Where a group's nearest row tells little of its clips, about as many lie beyond a list as in that third, so the rule let one clip in ten go. Under a filter a group is ranked by its few matching rows, which tell still less.

**Fix.** A group is late from a quarter of the way between the number of clips that are wanted and the list's end. Under a filter or words, the first search for the mean is twice as deep. [The design](../clips-by-example.md#when-to-stop) has the rules that were tried, and the cost.

**Test.** `test_recall_holds_if_few_rows_may_begin_a_clip`. With 40, 10 and 2% of the rows, it had 0.938, 0.897 and 0.923, and has 0.988, 0.992 and 0.982.

**Twin.** [W501](W501-a-cap-ended-the-search-for-clips.md).
