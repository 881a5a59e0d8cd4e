# W104: a rate counted labels that had changed

**Found by** a model tester, in a run of random alters and commits whose answers were compared with DuckDB's.

**How it showed.** A column was removed from the index, got other values, and was added again. Nodes that had answered an aggregate of it before went on counting the old values.
That held for a condition of several tests or a negated one, and so for the rows that `count`, `sum` and `avg` take for null.

**Cause.** The rows that pass such a condition are kept in memory. Filters keep them under a name that includes the segment's supplements, but aggregates used the segment's own.

**Fix.** Aggregates use the same name as filters.

**Test.** `test_a_rate_follows_labels_that_changed_while_they_were_not_indexed`.
