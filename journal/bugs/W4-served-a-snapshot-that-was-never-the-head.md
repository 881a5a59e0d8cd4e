# W4: plain queries saw snapshots that were never the head

**Found by** two model testers, on release 0.3.0.

**How it showed.** For a second or two after a PyIceberg `overwrite`, queries missed the rows that it replaced. After a fast-forward, they returned rows that the audit on the branch had deleted.

**Cause.** The planner built a version for each ancestor of the new head, and published whichever was ready as the current one. An ancestor need never have been the head.

**Fix.** Each version carries whether the planner itself read its snapshot as the head, and only such a one becomes current. The others wait, and are published beside it as older versions.
The table's snapshot log cannot be used instead, because PyIceberg logs every snapshot of a transaction. A node's proof of freshness assumes that a published snapshot was the head at some time after its commit, which now holds.

**Twins.** The hand-over of an altered definition and the restart of a pipeline both go through the same queue. Backfilled versions were never made current.

**Cost.** When several commits arrive between two reads of the catalog, as during a backlog or a takeover, their rows appear together. If the head cannot be indexed, the commits just before it are no longer served as the newest.

**Test.** `test_the_middle_of_a_commit_is_never_the_newest` in `tests/changes/test_heads.py`.
