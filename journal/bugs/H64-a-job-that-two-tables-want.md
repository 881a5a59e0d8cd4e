# H64: a node stopped warming up when two tables wanted the same part

**Found** in the log of a test in which a renamed table and its copy are both searched.

**How it showed.** The task that copies parts to the node's disk panicked.

**Cause.** Both tables used one index, so the plan held the same job twice. The backlog started it twice, and the second start found no work to do.

**Fix.** The backlog keeps one job for each key, at the greatest urgency that any table gives it.

**Tests.** `a_job_that_is_wanted_twice_starts_once_at_its_greater_urgency` in `crates/serving`.
