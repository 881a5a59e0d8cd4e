# H625: work and waits went on past the deadline

**Found by** a model tester, in release 0.6.0.

**How it showed.** Beside thirteen slow readers, a `mine` with a deadline of 5 s gave neither a set nor an error in 70 s. A search for clips in a group of 1.9M rows that tie in `order` computed for seconds after its 504.

**Cause.** `mine` waited without a limit for the memory of its plan and of its hits, and in the line of large requests. The sort of tied rows looked up two addresses for each comparison, and never looked at the deadline.

**Fix.** Every wait for a query's memory now takes a deadline, so no caller can leave it out. In the line of large requests, the progress of those ahead counts as a request's own, since they have to wait for each other (B124).
The sort looks each row up once, stops at the deadline, and then compares only positions.

**Cost.** A large `mine` beside slow readers fails with `deadline_exceeded`, where it would have run once they had finished. A `mine` still waits for a turn in the bulk lane without a limit, as a batch does.

**Tests.** `test_h625_a_wait_for_memory_ends_at_the_deadline`, and the unit tests `h625_…` in `admission/mod.rs` and `clips/groups.rs`.
