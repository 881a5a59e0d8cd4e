# W80: a date, time or timestamp key is cut to another row (open)

**Found by** a model tester, as a twin of [W76](W76-a-decimal-key-is-rounded.md).

**How it shows.** In a batch's CSV, `2024-01-02 17:30:00` picks the row of the date 2024-01-02. Nanoseconds, and an offset on a plain timestamp, are dropped in the same way.

**Cause.** The key is cast as in a filter, and the check of examples covers only integers and decimals. There was no time for a fix.

**Test.** `test_a_key_with_a_time_picks_no_date` in `tests/client/test_keys.py` is expected to fail.
