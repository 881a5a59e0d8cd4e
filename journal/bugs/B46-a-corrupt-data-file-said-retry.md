# B46: a corrupt data file was blamed on the store

**Found by** a model tester, as a lead.

**How it showed.** A query that needed a row of a damaged Parquet file got 503 `store_unavailable`. Both clients retried it until their time was up, and the web page said that the store was out of reach.

**Cause.** The reader already told a corrupt file from a failed read, but the query's errors had no code for it. The twin is a file that was cut short: the store refuses a range past its end, which passed for an outage, in the indexer too.

**Fix.** Both give 422 `corrupt_file`, with the file's name and the remedy. Another node is still asked, since it may have a sound copy. A query that names no snapshot first waits for a newer one, as it does when a file is gone,
so a file that a writer replaces under its name fails no query that a retry would have answered.

**Cost.** That wait takes 3 s. `object_store` has no kind of error for such a range, so it is known by its message.

**Test.** `test_a_data_file_that_rots_after_indexing_gives_no_wrong_row` in `tests/changes/test_index_life.py`. It used to ask for 503 and allowed every query to pass. It now needs a refusal, with the new code.

**A fault of the fix**, found by a second model tester: a 502 whose body quoted a status of 416 passed for a short file. Only the reply's own status counts now, as a unit test in `crates/pages/src/source.rs` shows.
