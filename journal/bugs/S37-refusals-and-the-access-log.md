# S37: a refusal named another team's table, and a refused subquery was not logged

**Found by** a model tester.

**How it showed.** A listing held the name of a hidden copy. An access line lacked the table of a refused subquery.

**Cause.** Nodes passed on the indexer's words, and noted a side table only once it was allowed. A batch's line was also written before its later queries had named theirs.

**Fix.** A node rewords that complaint, its own as well as the indexer's. Every side table that is asked for is noted, and one that comes after the line gets another.

**Cost.** A batch can have several lines.

**Tests.** `test_an_indexers_refusal_names_no_other_table_to_readers` and `test_a_refused_subquery_is_logged_with_its_table`.
