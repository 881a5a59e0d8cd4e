# H3: a long task was cleaned up under itself

**Found by** a model tester, on release 0.3.0.

**How it showed.** A first indexing whose one task took 323 s never ended. Each pass failed with files that "were cleaned up or lost before it was published".

**Cause.** A task stores objects as it goes, but names them only when it ends. Clean-up condemned a listed object that nobody had named within one round.

**Fix.** The planner tells clean-up since when its oldest running task has run. What a listing shows is condemned only after all tasks that were then running have ended. A task that was already on offer counts from the planner's start, since a worker may have begun it under an earlier planner.

**Twins.** Merges, surveys and the directories' tasks write in the same way, and are covered.

**Cost.** Objects that were never published stay for up to the longest task's time longer. Those of superseded versions go as before.

**Test.** `test_clean_up_spares_what_a_long_task_has_written` in `tests/changes/test_never_stuck.py`.
