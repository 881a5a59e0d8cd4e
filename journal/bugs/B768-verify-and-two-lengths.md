# B768: `verify` failed on a column with vectors of two lengths

**Found by** a model tester, in release 0.6.0.

**How it showed.** With about equally many vectors of each length, it ended with exit code 2 and no report for 7 of 20 seeds.

**Cause.** It took the usual length from its own sample, and the index takes it from all rows.

**Fix.** It takes the index's.

**Test.** `test_verify_searches_with_the_length_that_the_index_has` in `tests/test_left_out.py`.
