# B220: the web page's CSV held binary values in Base64

**Found by** a model tester, at f4522167.

**How it showed.** The bytes `abc` were saved as `YWJj`, which a filter, `--batch` or DuckDB reads as other bytes.

**Cause.** The page wrote the JSON answer's text as it came.

**Fix.** A first fix escaped the columns that are binary in the table's present schema, which was wrong on an older snapshot. Now [the node spells each cell](W607-the-pages-csv.md), by the type that it has read.

**Test.** `test_a_csv_holds_bytes_as_the_command_writes_them` in `tests/web/test_staying_true.py`, and `test_an_older_snapshots_columns_keep_their_own_types` in `tests/web/test_downloads.py`.
