# B121: an expiry that races with the guard's move ends a cursor

**Found by** a model tester, at bfd5146d.

**How it showed.** An expiry that overlapped a move of the guard ended a cursor after 14 s. So did one after a compaction without a summary.

**Cause.** The expiry took the guard's new snapshot with its tag, and nothing tagged the earlier one again. The library reads an absent summary of format 1 as an append's.

**Fix.** The state lists every superseded snapshot for the hold, even if its successor has all its files. Any planner pins a listed snapshot that no tag keeps.
If that snapshot has expired, the next one that is left of `main` is pinned, since the guard may have stood on one that was never served. The current version's snapshot is treated alike, until the index has been stuck for six holds.
An empty summary without a sequence number no longer counts as an append.

A first fix remembered the guard's moves in the planner's memory, so a new planner did not know them.

**Cost.** On a table that is written every second, the state lists up to 140 snapshots, which is about 12 kB. There are no more tags or commits unless an expiry has taken a tag.

**Tests.** `a_snapshot_without_a_summary_may_have_removed_files`, and the three scenarios at the end of `crates/version/tests/protocol/scenarios/tagging.rs`.
