# W17: repeats and batches wrote wrong files

**Found by** a model tester of the clients, at release 0.3.0.

**How it showed.** `--repeat` failed on wide rows, and `--limit`, which the error advised, wrote a tenth of them. Six small faults came with it: a repeat of a table without a snapshot wrote later rows, a column named `_query` was overwritten, a batch without answers left an empty file, `skip_errors` missed two kinds of error, a missing id shifted `_query`, and a reply that was cut in its headers was not retried.

**Cause.** No flag sets the size of a repeat's pages. The small faults each had a cause of their own.

**Fix.** A repeat's pages shrink until they fit. A repeat always compares its rows. `_query` gets more underscores, as `_score` does. An empty batch writes a valid file. All of a query's errors in Python take one path, an empty row between others keeps its place, and an empty reply is retried.

**Twins.** Python's digest of rows summed nearly linear hashes, so rows 1 and 2 could pass for 0 and 3. It now hashes text.

**Cost.** A repeat of wide rows makes a few refused requests first.

**Tests.** The last four in `tests/client/test_exports.py`, those on CSV files, errors and whole files in `tests/client/test_resumed_batches.py`, and `tests/client/test_retries.py`.
