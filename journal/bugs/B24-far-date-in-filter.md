# B24: a filter cannot name a far date

**Found by** a model that tested the fix of W11.

**How it showed.** A facet gave `+5881580-07-11`, and a filter with that date was refused.

**Cause.** Filters parse dates with Chrono, whose years end at 262,142.

**Still open.** No fix has been tried.

**Test.** `test_a_filter_takes_a_far_date_as_an_answer_writes_it` in `tests/test_odd_tables.py`, which must fail.
