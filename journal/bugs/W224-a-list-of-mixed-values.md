# W224: a list of mixed values matched other rows than in DuckDB (partly open)

**Found by** a model tester, at f4522167.

**How it showed.** `list_has_any(times, [TIMESTAMP '2025-01-01', '2025-03-01 12:00:00+09'])` heeded the offset, which DuckDB ignores there.

**Cause.** The list was read like that of `IN`, whose quoted values take the type that they share with the column. DuckDB gives a list its own type first.

**Fix.** Quoted text in a list takes the type of the list's other values, and is refused if it is no such value.

**Twin.** `list_has_all` chose a type for each value by itself, so `[0.1, 1e0]` matched the float 0.1. All values now share one.

**Test.** `test_a_list_of_values_has_one_type_before_it_meets_the_column` compares with DuckDB, and fails without the fix.

**Still open.** Of a model tester's 3,500 filters, three still differ, where 72 did. Each compares a decimal literal of 35 digits with a list of decimals. That has not been traced, and has no test.
