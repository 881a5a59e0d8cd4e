# H910: a hole outlasted its fault

**Found by** a model tester. The fix of H769 caused it, and no release has it.

**How it showed.** A data file failed for 3 s. A branch was then refused for two minutes, and so was a head whose commit had taken deletes back. No row was wrong.

**Cause.** A task's stored outcome was taken again although it had a hole. And where every file whose rows had come back was a hole, nothing masked their old rows, so the check of coverage failed.

**Fix.** An outcome says whether it has holes, and such a one is not taken from the store. The old rows are masked also if nothing arrives.

**Cost.** A planner that takes over does a task with a hole again.

**Tests.** The last two of `tests/test_kept_work.py`.
