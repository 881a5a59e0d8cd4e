# B178: A needless read holds up a first indexing

**Found by** CI. `test_a_planner_with_less_memory_goes_on_with_a_first_indexing` timed out now and then.

**How it showed.** The test stalls one of eight data files, which the order of a Python set chooses. With each file stalled in turn, seven runs built the other segment within 2 s. With the oldest file stalled, no task ever began.

**Cause.** Before it cuts the tasks, the planner reads the start of the first file, to learn the lengths of the vectors. It did so even for an index without vectors. Load played no part.

**Fix.** It reads that file only if the index has vectors. There one unreadable file still holds up the other tasks, but no version could be published without that file anyway.

**Test.** `test_the_first_file_holds_up_no_other_task` in `tests/changes/test_sharing_work.py`. The older test is unchanged.
