# W923: lengths of time lost their nanoseconds

**Found by** a model tester, at 79f52bf0. Release 0.6.0 has it too.

**How it showed.** On a column of nanoseconds, a window or a clip's `within` of `0.033333334s` gave 10 rows for 30.

**Cause.** A length was read as DuckDB reads an interval in a filter, which rounds a fraction to microseconds. The Python client dropped those of a pandas `Timedelta`.

**Fix.** A length is read by Arrow alone, and the client sends the nanoseconds.

**Tests.** `a_reach_is_read_in_the_units_of_its_column` in `crates/sql/src/reach.rs`, and `test_a_length_keeps_its_nanoseconds`.
