# B133: groups changed their types

**Found by** a model tester.

**How it showed.** In CSV, Parquet and Python, a binary key became Base64, a mean of NaN a text, and the text `NaN` a float. CSV did not guard a text such as `-1e5` against formulas.

**Cause.** The command and the client guessed types from JSON.

**Fix.** An answer has `aggregate_types`, and both go by it. Times, decimals and UUIDs stay text, as the docs say. A sum beyond 64 bits is a decimal in both.

**Cost.** Groups as rows need a node of this release.

**Tests.** `test_groups_keep_their_types_whatever_their_values` in `tests/test_aggregates.py`.
