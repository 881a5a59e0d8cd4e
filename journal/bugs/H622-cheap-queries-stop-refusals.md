# H622: cheap look-ups switched off the refusals

**Found by** a model tester, in release 0.6.0.

**How it showed.** Three nodes got twice what they could bear of a query of 15 CPU ms, with a deadline of 400 ms. They answered 2,513 in 12 s and refused the rest. Beside as many look-ups of a key they answered 842, refused none, and let 3,359 time out.

**Cause.** Each query that ended steered the window by as much as any other. A look-up needs no turn behind the long computations, so it met no queue, and widened the window as fast as a costly query narrowed it.

**Fix.** An answered query counts by its part of the lane's CPU time (`weight_of` in `crates/serving/src/admission/window.rs`). One that failed has not been told what its calls cost, and counts as a mean one.

**Cost.** None was measured. [The design](../steering-by-work.md) has the figures.

**Test.** `cheap_queries_that_meet_no_queue_do_not_widen_the_window_for_costly_ones` in `crates/serving/src/admission/tests.rs`.
