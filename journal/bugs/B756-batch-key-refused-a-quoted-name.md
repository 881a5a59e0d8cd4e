# B756: `--batch-key` refused a quoted name

**Found by** a model tester, in release 0.6.0.

**How it showed.** `--batch-key '"observation.id"'` was refused for the command's own CSV, although `--select` takes that spelling. A name with a comma could not be given at all.

**Cause.** The key was compared with the header with its quotes. The search for the header and its delimiter also split at delimiters within quotes.

**Fix.** Keys lose their quotes first, and only a delimiter outside quotes counts.

**Test.** `a_csv_is_read_as_spreadsheets_and_pandas_save_it` in `batch_file.rs`.
