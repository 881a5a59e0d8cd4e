# H450: slow hosts kept all nodes making third copies

**Found by** [the run on a billion rows](../billion-at-the-users-rates.md), at a1f476e9.

**How it showed.** At only 20 queries a second under ingest, 32 nodes copied about 1 GB a second from each other. In 90 s they began over a hundred copies of old segments of 525 to 750 MB, nearly all as deputies.

**Cause.** A deputy is asked when both owners of a part are slow, which shared hosts make common. One such call made the deputy a second owner, so it copied the whole segment. That copy had the same claim to the disk as a true second one, and could displace it.
The simulation's segments are a fifth of that size, and few of its hosts stall.

**Fix.** While no owner is silent, the calls must last as long as a copy takes, as for any other stranger. The copy then gets only the room that is left over, and no narrow columns.

**A first try** applied that beside a lost owner too. Two simulated losses of a zone then missed their bounds, since the third copy is then the second.

**What is left.** The first try ran on the real nodes, at 400 queries a second. They still began about six third copies in ten seconds.

**Tests.** `one_call_beside_two_slow_owners_calls_for_no_third_copy` and `a_third_copy_displaces_no_second_one_and_no_third_one_that_is_in_use`, in `crates/serving/src/residency`.
