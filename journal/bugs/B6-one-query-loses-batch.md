# B6: one failing query lost a whole batch

**Found by** a model tester of the clients, at release 0.3.0.

**How it showed.** A query that kept getting `store_unavailable` ended `--batch` with no file. The shell did not retry a load balancer's 429, 503 or 504. The wheel allowed a tqdm without `tqdm.auto`.

**Cause.** Giving up on a retry returned before the file was finished. A reply without our JSON was always final.

**Fix.** Once any query is settled, those that run out of retries are listed as failed. Such statuses are retried. The wheel needs tqdm 4.42.

**Twins.** Python's `skip_errors` lost the batch in the same way.

**Cost.** None.

**Tests.** `test_a_lasting_outage_of_one_file_fails_only_its_queries` in `tests/client/test_resumed_batches.py`, and `test_the_shell_retries_a_load_balancers_refusal` in `tests/client/test_retries.py`.
