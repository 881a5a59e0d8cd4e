# H34: a planner without a temporary folder never finished an alter

**Found by** a model that tested the core under faults.

**How it showed.** With a missing `TMPDIR`, the planner tried `index alter` and a branch's version for ever, beside an idle and healthy indexer. The status had no error.

**Cause.** Only the served definition's pipeline counted failures, and a planner runs short tasks itself.

**Fix.** A failure of the temporary folder has its own kind, and is counted where the planner runs any task. After the fifth, the planner records the reason and steps down.

**Cost.** If every indexer's folder is unusable, the planning changes hands after each five such failures.

**Test.** `test_a_planner_without_a_temporary_folder_leaves_the_work_to_another` in `tests/changes/test_never_stuck.py` now also has an alter.
