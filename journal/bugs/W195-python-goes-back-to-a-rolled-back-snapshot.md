# W195: Python goes back to a rolled-back snapshot

**Found by** a model tester, at 4bd9173f. H91's fix had caused it.

**How it showed.** B was staged on a branch, X landed on `main` and was rolled back, and `main` went to B. A client that had seen B took X from a lagging node.

**Cause.** The client took a higher sequence number for a later head. That holds only if both snapshots are on `main`. Batches, `mine`, subqueries and a caller's own `at_least` used the same test.

**Fix.** Without a node's proof, an answer passes only if it has the very same snapshot, or if its staleness shows that it was the head after the client had seen the other.

A second tester found one use of the old test left, beside a caller's own bound, and that a pickled client forgot when it had seen its snapshot. Both are fixed.

**Cost.** A call with a subquery or an `at_least` makes one more small request whenever that table has moved on. If a node cannot trace the client's snapshot, a later one passes only a minute after that was first seen.

**Test.** `test_a_client_takes_no_rolled_back_snapshot_for_a_later_one`.
