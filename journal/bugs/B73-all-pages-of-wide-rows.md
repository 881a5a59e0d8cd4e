# B73: Python's `all_pages` failed on wide rows

**Found by** a model tester of the clients.

**How it showed.** With 9,000 rows of 32 kB it said to lower `limit`, and no argument helped.

**Cause.** The later pages always had 10,000 hits.

**Fix.** After `too_large` they go on from the same cursor at a quarter of the size, as the shell's repeats do.

**Cost.** Up to seven refused requests for a query.

**Test.** `test_all_pages_shrink_until_wide_rows_fit` in `tests/client/test_batches.py`.

**The same for a fused ranking,** as another model tester showed. Each page fetched the selected columns of all rows down to its end, so smaller pages did not help.
A later page now fuses first, and then fetches only its hits. A first page still reads all its contenders beside their vectors, which saves a wave, and does as later ones do if those are too large.
So a later page takes one more wave where its columns are not cached. `test_all_pages_of_a_fused_ranking_of_wide_rows_fit` shows it.
