# B261: CSV could not give text as it is

**Found by** a model's review of release 0.5.0.

**How it showed.** The text `-5 mm` came out of `--format csv` as `'-5 mm`, and nothing turned that off.

**Cause.** A spreadsheet runs a cell that starts with `=`, `+`, `-` or `@` as a formula, whether or not it is quoted, and a table's text comes from anyone. So the apostrophe is right for spreadsheets and wrong for programs.

**Options.** Guarding only the text that looks dangerous would need each spreadsheet's grammar, and a miss runs a formula. A switch beside `--format` would be one more flag that most formats ignore.

**Fix.** `--format raw-csv` writes text unchanged. `csv` stays the default for a `.csv` file. The web page's download is for spreadsheets, and stays as it is.

**Tests.** `test_raw_csv_has_text_as_the_table_has` in `tests/test_own_table.py`.
