# B140: failures of the temporary folder added up for ever

**Found by** a model tester, by reading. It was not shown on running processes.

**How it showed.** The fifth failure of `TMPDIR` in a planner's turn made it record an error and step down, however long ago the others were.

**Cause.** `Exchange` never forgot one.

**Fix.** A failure counts only until a task of that kind and at least that size is done.

**Cost.** None.

**Test.** `failures_of_the_temporary_folder_count_only_until_such_work_is_done` in `crates/indexer`.
