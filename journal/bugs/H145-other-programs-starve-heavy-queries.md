# H145: Other programs starve heavy queries (open)

**Found by** `test_groups_at_the_limits_are_answered_and_what_can_never_fit_says_so`, which failed once on a busy machine. It failed again on one core beside three busy loops, and on 22 cores of a machine with a load of 100.

**How it shows.** A query that needs 3.6 s of CPU time gets no answer within 60 s. In a run that just passed, the system's counts showed that its threads had waited 48 s for a core.

**Cause.** Heavy queries run at a niceness of 10, so that light ones go first. That also puts them behind every other program of the same control group, at a tenth of its weight.

**Next step.** No fix was tried. A process may not raise a thread's priority again, and heavy work that started at the full priority on an idle node would bring H81 back.
Threads of the full priority that pause between their slices while light queries run might do both.

**Test.** `test_a_heavy_query_gets_its_share_of_a_core_beside_another_program` is expected to fail.
