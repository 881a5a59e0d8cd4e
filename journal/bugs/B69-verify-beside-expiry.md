# B69: `verify` failed if its snapshot expired while it ran

**Found by** a model tester of upgrades.

**How it showed.** With snapshots retained for less time than `verify` takes, it exited with 3 on a sound index, and printed no report.

**Cause.** The recall stage scanned the table for examples, and only then searched its snapshot by id.

**Fix.** The stage first mounts the version and lists the snapshot's files, and uses those throughout. Either stage starts again, at most twice, if it fails and its snapshot has expired. After that the exit code is 5.

**Not taken.** Starting again is not enough alone, since every pass would outlast its snapshot. A tag would make a check commit to the table.

**Cost.** None.

**Test.** `test_verify_outlasts_the_expiry_of_the_snapshot_that_it_reads` in `tests/test_commands_beside_expiry.py`.
