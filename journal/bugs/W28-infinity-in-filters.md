# W28: `'infinity'` did not match a stored infinity

**Found by** a model that tested the fix of W11.

**How it showed.** `valid_to = 'infinity'` found nothing, and `valid_to < 'infinity'` found the open-ended rows.

**Cause.** The literal lay beyond every value, where DuckDB stores the largest of the type.

**Fix.** First the literal became that largest value, but casts and comparisons between dates and timestamps still took it for an ordinary time. Now each function of a time knows where its input's infinity lies,
and gives one common infinity that is beyond every computed time. A literal's infinity is moved to that of what it is compared with. Ending each result at its type's largest value would have been shorter,
but would have made `nanos + INTERVAL 300 YEAR` infinite without a word.

**Cost.** None in speed. A filter travels between nodes in another form, within peer protocol 3.

**Tests.** Both infinities are now among the rows and literals of the 2,500 filters that `crates/segment/tests/filter_sql` compares with DuckDB. `tests/test_odd_tables.py` has two cases on running nodes.
