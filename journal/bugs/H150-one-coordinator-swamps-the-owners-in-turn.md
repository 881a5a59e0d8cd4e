# H150: one coordinator refuses some queries while both owners have time

**Found by** a model that ran the script of [H82](H82-refusals-while-the-second-owner-idles.md) again, on a release build and idle cores.

**How it shows.** Queries on one segment need 1.65 cores, and all go to a node that owns none of it. 57 of 1,866 were refused, while the owners were 86 and 55% busy.
The simulation refuses 2% at that load, and none at 1.4 cores. The fix for H121 does not touch this case.

**Cause.** A router knows a peer's queue only from replies, which come a whole queue late. It does not count the calls that it has just sent, so it goes on feeding one owner until that queue is over admission's target.

| Queries refused in 40 simulated runs, of about 104,000 | At 1.65 cores | At 1.8 |
|---|---|---|
| As it is | 2,309 | 8,024 |
| Half of routing's margin | 2,621 | 8,733 |
| That, and the second owner's queue counted once | 1,279 | 2,232 |
| Half of the margin, and each call that is sent adds a mean call's CPU time to its node's expected queue | 0 | 258 |

**A likely fix.** The last row is of a prototype that takes every node to have one core. Larger nodes would seem ever busier to it, so it was not kept. It needs each peer's cores, or a count of the calls that are still open.

**A second attempt** counted each peer's open calls, and took each to cost what replies had lately shown, which needs no number of cores. In the test's ten runs, refusals fell from 694 to 14, or to 42 with the means taken at each reply.
They ended only with a factor of 1.5 that nothing but this test justifies. Even without that factor, two other tests of the simulation no longer caught their planted bugs. It was not tried on real processes, and was not kept.

**Test.** `a_third_node_can_use_over_four_fifths_of_both_owners` in `crates/serving/tests/simulation/busy_segment.rs`.

**Fix.** The owners now [take turns](../taking-turns.md), so each gets half of the calls before any queue has formed. The test passes, and fails if the second owner idles. The real processes of the first paragraph were not run again.
