# B223: Python's `repeat` raised `TooLarge` on an export that the command repeats

**Found by** a model tester, at f4522167.

**How it showed.** An export of 288 MB, made with small pages, could not be repeated without `page_rows`.

**Cause.** A file records its page size only for an approximate ranking, and `repeat` asked for 10,000 rows.

**Fix.** Its pages shrink until they fit, by the same code as those of `all_pages`.

**Test.** `test_the_pages_of_pythons_repeat_of_wide_rows_fit` in `tests/client/test_batches.py`, which failed without the fix.
