# W600: clips by example stopped early

**Found by** a model tester, in release 0.6.0.

**How it showed.** The recall was 0.04 to 0.87 for an example with a brief event, or with a motion beside still episodes. That is the use which the manual shows.

**Cause.** Groups were ranked only by the example's mean and its first row, and the search stopped when the best clips came early in those two lists. That says nothing of the groups that neither list has. [W501](W501-a-cap-ended-the-search-for-clips.md) and [W550](W550-clips-stop-while-their-lists-still-give.md) had only tuned that rule.

**Fix.** Each row of the example has a list, and the lists grow until they [prove](../clips-by-example.md#stopping-on-a-proof) that no other group has a hit. Small tables are scanned.

**Cost.** A query takes a search for each row of its example, in one to three rounds or more, where it took two or three searches in all. On 10M rows that is [9 to 400 times the CPU time](../clips-by-example.md#the-cost-of-the-lists), and 9.7 s for 30 rows. Its default deadline is therefore 60 s.

**Tests.** `test_w600_recall_holds_where_the_mean_and_the_first_row_mislead`, and `test_the_lists_hold_for_any_filter_page_and_metric`.
