# W80: a date, time or timestamp key was cut to another row

**Found by** a model tester, as a twin of [W76](W76-a-decimal-key-is-rounded.md).

**How it showed.** In a batch's CSV, `2024-01-02 17:30:00` picked the row of the date 2024-01-02. Nanoseconds were dropped in the same way.

**Cause.** The key is cast as in a filter, and the check of examples covered only integers and decimals.

**Fix.** The check is one exhaustive match over the kinds of column, so a new kind must say what its cast loses. That showed two more twins: `16777217` picked the float 16777216, and `9007199254740993e0` a neighbouring long.
Hardly any decimal is exactly a float, so a float's key passes if it is how that float prints, in the fewest digits or in as many as the key has. Filters still cast as DuckDB does, and so does a cast that the user writes, such as `DATE '…'`.

The Python client cut nanoseconds by itself, in turning Arrow's times into Python's. It now sends them as text.

**Tests.** `a_key_is_refused_if_its_cast_loses_anything` in `crates/segment`, and `test_a_key_with_a_time_picks_no_date` and `test_the_client_cuts_no_nanoseconds_from_a_key` in `tests/client/test_keys.py`.
