# B101: a planner with less memory begins a first indexing again

**Found by** the run on ten billion rows.

**How it shows.** With all 2,500 builds done, a planner of 3 GiB took over from one of 8 GiB, and began 10,000 others.

**Cause.** The size of the tasks followed the planner's own `--memory`, and an outcome is found only by the same task.

**Fix.** The size is kept beside the outcomes, and the next planner goes on with it. One whose own tasks would be under a quarter of that still begins again, since the earlier ones would not fit in its memory.

**Test.** `test_a_planner_with_less_memory_goes_on_with_a_first_indexing`.
