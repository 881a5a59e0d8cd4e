# B156: open

**Found by** a model tester, after bfd5146d.

**How it shows.** `index alter --wait` exits with 1 if the planner's `TMPDIR` is full, although a healthy indexer serves the new index 3 to 4 s later. The full disk was a limit on the size of files.

**Cause.** `planner/serve.rs` records the machine's own error for the definition as it steps down, and `commands/index/wait.rs` ends on any recorded error.

**Fix.** None has been tried.

**Test.** `test_waiting_for_an_alter_outlasts_one_indexers_full_disk` is expected to fail.
