# B73: Python's `all_pages` failed on wide rows

**Found by** a model tester of the clients.

**How it showed.** With 9,000 rows of 32 kB it said to lower `limit`, and no argument helped.

**Cause.** The later pages always had 10,000 hits.

**Fix.** After `too_large` they go on from the same cursor at a quarter of the size, as the shell's repeats do.

**Cost.** Up to seven refused requests for a query.

**Test.** `test_all_pages_shrink_until_wide_rows_fit` in `tests/client/test_batches.py`.

**Still open** for a fused ranking, as another model tester showed. `fused_page` fetches the selected columns of all hits down to the page's end, so smaller pages do not help. There was no time for a fix.
`test_all_pages_of_a_fused_ranking_of_wide_rows_fit` is expected to fail.
