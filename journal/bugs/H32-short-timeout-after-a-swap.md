# H32: a Python client with a short timeout never followed a new table

**Found by** a model that tested the clients.

**How it showed.** After another table had taken the name, every search failed if `timeout_s` was no longer than the query's deadline.

**Cause.** The wait for the old table's snapshot took all the call's time, so the probe that would have shown the swap had 1 ms.

**Fix.** The probe and the search after it get 2 s, even if the call's time is up.

**Cost.** A call that ends with `IndexBehind` can take that much longer.

**Test.** `test_it_follows_a_new_table_although_the_wait_takes_all_its_time` in `tests/client/test_snapshots.py`.
