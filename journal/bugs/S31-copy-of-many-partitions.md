# S31: a refused copy of over 32 partitions gave another team's values

**Found by** a model tester.

**How it showed.** Cached facets, aggregates and subqueries were answered, and 200 against 403 told whether a value exists.

**Cause.** A root counts many folders with their parent, and keeps one example file for them. A delete could take that example, and no example stands for all subfolders anyway. The coordinator judged only the examples, and a segment's owner judged its files only if it was asked.

**Fix.** Where the root summarizes folders, the coordinator judges the segments' own lists of files before it reads any cache. Without a policy it skips that if the whole parent is allowed. Verdicts last until the table's folders or its neighbours change, or the policy does while it has neighbours. No format changes, so existing roots are covered.

**Cost.** Under a policy, each node reads every list of such a table once. With millions of files, a node's first queries can miss their deadline while it does. The listing of tables still judges only the examples, so it may show no error for a table whose queries are refused.

**Tests.** `test_a_refused_copy_of_many_partitions_tells_of_no_value` and `test_another_teams_table_shows_among_many_partitions`. `test_a_listed_copy_of_like_name_does_not_hide_its_original` had been eased to pass at the indexer's refusal, and now also demands the node's own.
