# W28: `'infinity'` did not match a stored infinity

**Found by** a model that tested the fix of W11.

**How it showed.** `valid_to = 'infinity'` found nothing, and `valid_to < 'infinity'` found the open-ended rows.

**Cause.** The literal lay beyond every value, where DuckDB stores the largest of the type.

**Fix, in part.** The literal is that largest value, at no cost. Casts and comparisons between dates and timestamps still treat it as an ordinary time.

**Test.** `test_infinity_is_the_largest_value_of_its_type` in `tests/test_odd_tables.py`. The test after it shows the rest, and must fail.
