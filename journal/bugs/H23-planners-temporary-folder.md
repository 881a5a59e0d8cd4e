# H23: one indexer's full or hung temporary folder stopped a table

**Found by** a model tester, on release 0.3.0.

**How it showed.** The planner failed the same commit for ever and blamed the data file, beside a healthy indexer. With a frozen disk there was no error at all.

**Cause.** A failure to spill vectors counted as a fault of the table, on which a planner never steps down. Heartbeats went on while a task was stuck in a system call.

**Fix.** That failure is now the machine's, so the planner steps down. While tasks run, a thread writes a byte to the folder every 2 s. Once such a write has hung for 10 s, the indexer's heartbeats stop, as they do when it is cut off from the catalog.
The stuck tasks are not ended, so a disk that was only slow costs a lone indexer nothing.

**Twins.** Nothing else in an indexer uses the local disk, unless the lake itself lies on it.

**Cost.** None to speak of.

**Test.** `test_a_planner_without_a_temporary_folder_leaves_the_work_to_another` in `tests/changes/test_never_stuck.py`. A hung disk needs root to make, and has no test in the suite.
