# B220: the web page's CSV held binary values in Base64 (partly open)

**Found by** a model tester, at f4522167.

**How it showed.** The bytes `abc` were saved as `YWJj`, which a filter, `--batch` or DuckDB reads as other bytes.

**Cause.** The page wrote the JSON answer's text as it came.

**Fix.** It writes `binary` and `fixed` columns as the command does, in CSV and in a list of keys.

**What stays.** The page knows only the types of the table's present columns. On an older snapshot, a binary column that has since been renamed or dropped is still saved in Base64, and a text column whose name has since gone to a binary one is taken for Base64.

**Test.** `test_a_csv_holds_bytes_as_the_command_writes_them` in `tests/web/test_staying_true.py` compares both files for all 256 bytes. It failed without the fix.

The columns that have changed since the snapshot are a known issue, which has no test.
