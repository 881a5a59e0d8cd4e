# W84: a time with a zone picked another instant's row

**Found by** a model tester.

**How it showed.** On a timestamp column without a zone, one instant picked different examples by the zone that it was shown in.

**Cause.** Clients send keys as quoted text, and such a column ignores the offset in text, as in DuckDB.

**Fix.** That of [W80](W80-a-time-key-is-cut.md): an offset other than zero is refused there. Converting it would guess that the column holds UTC, and would give the same text one row as a filter and another as an example.
An Arrow column holds only instants, which the client now sends in UTC, so those pick the row that DuckDB in UTC would join them to.

**Test.** `test_a_key_with_a_zone_picks_no_other_instant` in `tests/client/test_keys.py`.
