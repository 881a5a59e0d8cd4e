# B932: `verify` gave no report for a damaged log

**Found by** a model tester, in release 0.6.0.

**How it showed.** With a flipped byte in a chunk of the log of versions, `verify` exited with 1 and printed no report.

**Cause.** It waited for a loss from the log's usual reader, which turns one into a failure of the store.

**Fix.** It asks for the lost chunks, and reports each like any other damaged object.

**Cost.** None.

**Test.** `test_verify_reports_a_damaged_chunk_of_the_log` in `tests/test_verify_sample.py`.
