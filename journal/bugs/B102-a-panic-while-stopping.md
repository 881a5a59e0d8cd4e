# B102: a stopping node could log a panic

**Found by** [the independent check](../checking-0.5.0.md), once in all its runs. The long history met it once too, on a thread `heavy`.

**How it showed.** As a node exited after SIGTERM, its thread `chores` panicked with "A Tokio 1.x context was found, but it is being shutdown". No answer was affected.

**Cause.** The threads of lower priority last as long as the process, but their tasks use the timers of the node's runtime. A task that is being polled while that runtime shuts down panics at its next timer.
Tasks that only waited for a stalled or refusing store did not, in several tries on bfd5146d, which is why it was rare.

**Fix.** A node does not shut its runtime down before it exits. Nor does `verify`, which has a node of its own for `--recall`.

**Tests.** `a_task_that_outlives_its_runtime_panics_at_its_next_timer` shows the cause, with the same message. `test_a_process_that_runs_queries_keeps_its_runtime_to_the_end` in `tests/test_abandoned_work.py` fails for a node of bfd5146d.
