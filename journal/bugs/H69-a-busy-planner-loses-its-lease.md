# H69: a planner that computed for seconds lost its lease (fixed)

**Found by** `bench/many_files.py`, in which an expiry began twice.

**How it showed.** With `--threads 1`, an expiry of 360,000 files changed the planner twice, and each new one began again. It took 29 s.

**Cause.** The planner ran on the threads that send its heartbeats, and the others take it for dead after one second.

**Fix.** Planners compute on threads of their own. Their sockets stay with the first threads, or a heartbeat could wait for a connection that a busy thread drives.

The first form of that made indexers abort with a stack overflow, but only in the real binary. The planner's future was 400 KB, and its copies had already taken most of a thread's 2 MiB. Its parts are now boxed, and those threads have 8 MiB.
A stopped planner was also dropped on those threads, which have no timers, so a catalog's connection panicked on its way back to the pool. It is now dropped in the first threads' context.

**Test.** `a_planner_that_computes_holds_up_no_heartbeat`. The benchmark reports `new_planners` for each commit.
