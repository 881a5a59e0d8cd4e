# B24: a filter cannot name a far date

**Found by** a model that tested the fix of W11.

**How it showed.** A facet gave `+5881580-07-11`, and a filter with that date was refused.

**Cause.** Filters parse dates with Chrono, whose years end at 262,142.

**Fix.** One calendar serves parsing, printing, `date_trunc` and months. It shows Chrono only one cycle of 400 years. A year may have a plus sign, as answers write it. It costs nothing.

**Twins.** `date_trunc('month', …)` and adding months silently left a far time as it was.

**Tests.** `test_a_filter_takes_a_far_date_as_an_answer_writes_it` in `tests/test_odd_tables.py`, and `the_calendar_reaches_as_far_as_a_column_does` in `crates/segment/tests/filter_sql`.
