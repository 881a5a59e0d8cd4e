# B121: an expiry that races with the guard's move ends a cursor (partly open)

**Found by** a model tester, at bfd5146d.

**How it showed.** An expiry that overlapped a move of the guard ended a cursor after 14 s. So did one after a compaction without a summary.

**Cause.** The expiry took the guard's new snapshot with its tag, and nothing tagged the earlier one again. The library reads an absent summary of format 1 as an append's.

**Fix.** The planner remembers the guard's moves for a hold, and pins the snapshot that a lost guard came from. An empty summary without a sequence number no longer counts as an append.

**Still open.** The moves are only in the planner's memory, so a new planner does not pin that snapshot. `known_bug_b121_a_new_planner_pins_what_the_guard_has_left` shows that. Listing every superseded snapshot in the state would close it, for about 33 more tags on a busy table.

**Test.** `a_snapshot_without_a_summary_may_have_removed_files`.
