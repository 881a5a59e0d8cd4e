# W224: a list of mixed values matched other rows than in DuckDB

**Found by** a model tester, at f4522167.

**How it showed.** `list_has_any(times, [TIMESTAMP '2025-01-01', '2025-03-01 12:00:00+09'])` heeded the offset, which DuckDB ignores there. After a first fix, decimals with many digits still differed.

**First cause.** The list was read like that of `IN`, whose quoted values take the type that they share with the column. DuckDB gives a list its own type first. Quoted text in a list now takes the type of the list's other values, and all values of `list_has_all` share one.

**Second cause.** DuckDB gives the list and the column one decimal type. Where that would have over 38 digits, it cuts the scale and rounds, while lakepin compares exactly. On `decimal(38,0)`, `list_contains(x, 1.4)` finds 1 there.

**Fix.** Such a test is refused, in `sql/digits.rs`. The most digits before the point plus the most after it, over the column's type and all literals, may be 38. An integer counts by its type, and a decimal as it is written.

| Option | Why it won or lost |
|---|---|
| Round as DuckDB does | It would match rows that are not equal, and would have to follow each release's rules |
| Refuse | Chosen. In a study, 385 of 4,000 generated filters differed. The rule refused all of those, and the 2,497 that it allowed all agreed |

**Twins.** `x IN (SELECT y …)` rounds in the same way, as between `decimal(9,2)` and `decimal(38,0)`, and has the same rule. Comparisons, `BETWEEN`, `IN` with literals and `IS DISTINCT FROM` agreed with DuckDB wherever it gave an answer.

**Tests.** `test_a_list_of_values_has_one_type_before_it_meets_the_column`, and `tests/test_wide_numbers.py`, which compares 3,000 seeded filters of eight forms on eight types with DuckDB. Both fail without their fixes.
