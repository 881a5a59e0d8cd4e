# W38: the repair of a kept head lost its dropped columns

**Found by** a model that tested the fixes of W32 and W33.

**How it showed.** The head was kept, its first text column was dropped, and one index object was lost. Until the next write, the tag searched the other text column, with no error.

**Cause.** The step that builds dropped columns was skipped when the base was a version of the same snapshot. A repair builds new segments, which then lacked them.

**Fix.** That step is taken whenever the head has dropped columns. W33's condition went with it.

**Cost.** One transition that reads no rows, each time that a planner starts on such a head.

**Test.** `test_a_kept_head_keeps_its_dropped_column_when_any_one_object_is_lost` in `tests/changes/test_kept_readings.py`.
