# B90: `verify` failed a sound index on one query

**Found by** `test_verify_outlasts_the_expiry_of_the_snapshot_that_it_reads`, which passes `--queries=1` and failed in one run.

**Cause.** One missed hit made a recall of 0.9. On that table of 200 rows, two kinds have a recall of 0.996 or 0.997 over 198 queries, as they do in release 0.4.0. So about one run in fifteen failed.

**Fix.** If fewer than the usual 30 queries show a low recall, `verify` measures again with 30, and judges by those.

**Test.** `a_miss_among_few_queries_is_measured_again`, and `test_verify_does_not_fail_a_sound_index_on_one_query`.
