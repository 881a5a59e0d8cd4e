# H121: an owner that coordinates all queries refuses some while the other has time (open)

**Found by** the model that fixed [H82](H82-refusals-while-the-second-owner-idles.md), in a search for its twins.

**How it shows.** Queries on one segment need 1.65 cores, and clients send them all to one of its two owners. With an early form of that fix, real nodes refused 9% when it was the first owner and 5% when it was the second. The idler owner was 57 and 67% busy.
When all three nodes coordinated, none was refused. The simulation refuses more, up to a quarter at 1.4 cores.

**Cause.** It was not traced. Admission counts the coordinator's own queue in full, so it probably refuses before that queue is long enough for routing to move many calls.

**Test.** `the_same_holds_if_an_owner_coordinates_all_queries` in `crates/serving/tests/simulation/busy_segment.rs`, which is expected to fail.
