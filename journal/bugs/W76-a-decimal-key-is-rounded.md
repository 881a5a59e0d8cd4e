# W76: a decimal key was rounded to another row

**Found by** a model tester of the clients.

**How it showed.** The key `0.125` in a batch's CSV picked the row `0.13` of a `decimal(9,2)` column, in both clients.

**Cause.** Quoted text is cast to its column's type, and the node's check of examples covered only integers.

**Fix.** An example's quoted decimal is refused if the cast would drop a digit other than 0, or if it has a positive exponent. Negative ones pass, since Python writes `1E-8`. Filters still round as DuckDB does.

**Cost.** A float with noise, such as `0.30000000000000004`, no longer picks a decimal key.

**Test.** `test_a_decimal_key_is_never_rounded` in `tests/client/test_keys.py`.
