# W23: a batch's CSV lost rows silently

**Found by** a model tester of the clients, at release 0.3.0.

**How it showed.** With `--batch-key`, ids above the header were not run, as after `sort -u`. A quote that was never closed took all later rows. The exit code was 0.

**Cause.** Any number of lines above the header counted as a title. The CSV reader takes the rest of a file for an open cell.

**Fix.** Both are refused, with the line. A title has at most five lines, and none with an id in a key's place. A cell that spans lines must end at its closing quote.

**Twins.** Python's reader had the same fault with quotes. A tester of the fix still lost rows with a time as the key, or a quoted comma before it. A title now has no cell that starts with a digit, and the shell prints each line that it passes over.

**Cost.** None.

**Tests.** The unit test in `batch_file.rs`, and `test_python_reads_each_row_of_a_csv_or_refuses` in `tests/client/test_resumed_batches.py`.
