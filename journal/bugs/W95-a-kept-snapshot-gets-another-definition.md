# W95: a kept snapshot gets another definition

**Found by** `tests/upheavals` on PostgreSQL with seed 1, in one of three runs on a busy machine. It is open.

**How it showed.** The run altered the metric and restored the table. It then kept the head, altered the metric again and replaced the table, while indexers were killed.
An answer for that tag either named another metric than it was kept with, or another than its first answer.

**Cause.** It is not known, and a fault of the checker has not been ruled out. The head may have been the snapshot that an earlier tag had kept before the first alter.

**Tests.** `test_the_main_job_goes_on_through_upheavals` fails when it happens. No test shows it every time.
