# H121: an owner that coordinates all queries refused some while the other had time

**Found by** the model that fixed [H82](H82-refusals-while-the-second-owner-idles.md), in a search for its twins.

**How it showed.** Queries on one segment need 1.65 cores, and clients send them all to one of its two owners. With an early form of that fix, real nodes refused 9% when it was the first owner and 5% when it was the second. The idler owner was 57 and 67% busy.
When all three nodes coordinated, none was refused. The simulation refused more, up to a quarter at 1.4 cores.

**Cause.** Admission went by the node's own queue as it was just then, and narrowed the window from 25 ms on. Routing knew that queue only from a smoothed mean of past replies, and left it only from 10 to 30 ms on.
So the window closed before enough calls had moved. As the second owner, the node also took itself for idle whenever its last reply was old, and swamped itself.

**Fix.** Routing looks at the node's own queue too. A round that could leave it counts it twice, so all have left before admission's target.

| Queries refused in 40 simulated runs, of about 104,000 | Before | Own queue counted once | Counted twice |
|---|---|---|---|
| 1.4 cores, sent to the first owner | 26,999 | 36 | 0 |
| 1.4 cores, sent to the second | 1,949 | 0 | 0 |
| 1.65 cores, sent to the first | 39,626 | 8,815 | 0 |
| 1.65 cores, sent to the second | 17,032 | 0 | 0 |
| 1.8 cores, sent to the first | 44,462 | 16,588 | 402 |

These are single runs on real processes, with H82's script changed to send all queries to the first owner. They used development builds with 20,000 rows, on cores that other programs shared.
At 1.4 cores, 22% were refused before, while the second owner was 10% busy. None was after, nor when the second owner coordinated.
At 1.65 cores, 15% were refused before. After, 10% were in one run, in which the busier node got only 0.81 of its core, and 1.6% in another.

**Another way.** Leaving the node's own searches out of admission also worked. But an overload then made longer queues, and in one run 0.85 of the index was copied again.

**Cost.** A round takes two more locks if its node is on a route. A busy coordinator sends calls to second owners sooner, and those have less in memory.

**Test.** `the_same_holds_if_an_owner_coordinates_all_queries` in `crates/serving/tests/simulation/busy_segment.rs`. It failed before, and checks that it fails when routing overlooks that queue.
