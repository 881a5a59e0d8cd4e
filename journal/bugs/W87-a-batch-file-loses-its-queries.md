# W87: a batch file lost its later queries

**Found by** a model tester.

**How it showed.** A file with lone carriage returns was one line, so a comment in it hid all later queries, and the command exited with 0. A CSV file that began with `sep=;` was read as filters, because of the `=`.

**Fix.** Every reader of a batch file ends a line at any of the three line ends. Both clients take the delimiter from a `sep=` line. In the command's `_query`, that line counts like any other.

**Twin.** In any filter, a comment hid the conditions after a lone carriage return, where DuckDB ends it. `sqlparser` does so only in PostgreSQL's dialect, so such a filter is refused.

**Other forms.** About 300 variants of batch, vector, request and variable files showed no silent misreading. Keys with other spaces or another Unicode form pick no row, and an extra column needs `--batch-key`. Those refusals stay, since a guess could pick another row.

**Tests.** `test_a_batch_file_gives_all_its_queries_however_it_was_saved` and `test_a_comment_hides_no_later_line_of_a_filter` in `tests/client/test_keys.py`.
