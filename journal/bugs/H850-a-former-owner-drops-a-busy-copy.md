# H850: a former owner dropped a copy that queries were using

**Found by** a model, which traced a test of the serving simulation that passed only with its own seed.

**How it showed.** With two copies and one busy segment, a fifth of the queries were refused from 3 s after a lost node had returned empty until it had copied that segment. With short lines, 5 of 96 runs had that.

**Cause.** The returning node owned the segment again, and its replacement became a former owner, which still answered two fifths of the calls. The first owner had a copy too, so those calls counted as spare, and gave the copy no claim to its room.
After 2 s the replacement's plan gave that room to second copies that nobody asked for. The first owner was then alone, and too busy to send the segment quickly.

**Fix.** A copy whose spare calls are over a quarter of all that its node takes has a second owner's claim, and comes first among those since it is in use. The calls end when the new owner has its copy, and the claim 2 s later.

Giving that claim to every copy in use made slow seconds while the nodes were replaced in turn, in three of four clusters. By reasoning, two nodes then each keep the room that the other needs for its new share.
Giving it only while a node of the route is joining still failed two tests of such changes.

**Cost.** On a full disk, one of a node's new second copies waits for that room.

**Test.** `with_two_copies_refusals_end_once_the_lost_owner_is_replaced` now has six seeds.

**A lead.** With or without this fix, one in twelve runs of `every_node_is_replaced_in_turn_without_a_slow_second` with other seeds has a second in which no node of a recent segment's route has a copy. No query fails. It was not traced.
