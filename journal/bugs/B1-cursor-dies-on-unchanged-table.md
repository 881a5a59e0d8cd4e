# B1: a cursor died on a table that had not changed

**Found by** model testers of histories and of the clients, at release 0.3.0.

**How it showed.** A cursor from just after a commit got `snapshot_expired` about six minutes later, even on a kept tag.

**Cause.** It named a root. A merge gave the same snapshot another, and clean-up deleted the first.

**Fix.** A cursor also names its snapshot, its tag and a digest of its schema and indexed columns. When a file of its version is gone, it moves to that snapshot's present version, if the digest is the same.
It lists returned rows by a hash of their address, and no longer by segment and number. Keeping the old roots would have doubled an idle table's index for good.

**Twins.** A batch moves in the same way. With `allow_partial`, both would have skipped the deleted segments, and no longer do. A lost file of the present version gives `store_unavailable`, and not an untrue 410.

**Cost.** The cursor's format changed, and those of earlier releases get `snapshot_expired`. One of an approximate ranking takes up to 11 bytes a hit. A batch that has moved no longer shares reads among its queries.

**Tests.** The first two in `tests/changes/test_long_work.py`. The history checker no longer excuses a cursor that ends on a retained snapshot.
