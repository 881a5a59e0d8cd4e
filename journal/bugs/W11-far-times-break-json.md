# W11: far times broke the JSON answer

**Found by** three model testers, at release 0.3.0.

**How it showed.** A hit with DuckDB's `infinity`, the largest long or the time 24:00:00 had an error's text as its value. With a time zone, the whole answer was not JSON.

**Cause.** Arrow's encoder relies on Chrono, whose years end at 262,142, and writes its error in the value's place.

**Fix.** One function writes dates and times, for rows, CSV and facets. It moves a date by whole cycles of 400 years, so every value has its true ISO 8601 form.

**Twins.** Facets wrote such a value as a number of nanoseconds, and 24:00:00 as 00:00:00. No other type uses Arrow's formatter where that can fail.

**Cost.** None was measured.

**Tests.** `test_far_times_are_values_in_every_format` in `tests/test_odd_tables.py`, and a comparison with Chrono in `filter/iso.rs`.
