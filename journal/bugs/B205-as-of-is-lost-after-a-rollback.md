# B205: `as_of` lost a tagged snapshot after a rollback and two expiries

**Found by** a model tester, at b7e88470.

**How it showed.** The history was Z, a tagged A, B, a rollback to Z, an expiry, an append and another expiry. A's time then got 410, although an indexer had seen every commit.

**Cause.** A's recorded time rests on B's, which needs the first commit after the rollback. The planner added that only while B was retained.

**Fix.** It adds it whether or not the snapshot is retained (`planner/ancestry.rs`).

**Cost.** None to speak of.

**Test.** `test_as_of_finds_a_tagged_snapshot_whose_successor_expired_right_after_a_rollback`, which failed without the fix.
