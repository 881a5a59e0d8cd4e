# B224: `--batch --all` failed on wide later pages

**Found by** a model tester, at f4522167.

**How it showed.** A query ended after its first 500 hits with `too_large` and exit code 6, where Python's `all_pages` gave all.

**Cause.** Without `--limit`, each later page asked for 10,000 rows.

**Fix.** Those pages shrink until they fit, as a repeat's do. A `limit` that the user gave is kept. If even the first 500 hits are too large, the error still says to lower it.

**Test.** `test_all_pages_of_wide_rows_fit_in_the_shell` in `tests/client/test_batches.py`, which failed without the fix.
