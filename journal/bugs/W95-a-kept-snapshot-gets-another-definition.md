# W95: a kept snapshot gets another definition

**Found by** `tests/upheavals` on PostgreSQL with seed 1, in about one of four runs on a busy machine.

**How it shows.** A user alters the metric, waits until every node answers by the new one, and keeps the head. The tag is then searched by the old metric.

**Cause.** A takeover was noted with the snapshot of its first version and with the table of that moment. The snapshots that writers had committed between those two belonged to neither, and so to the old definition.
`keep` took that for a head that had no version yet. It needs a backlog at the takeover, which the 30 s after a restore provide, and no commit between the takeover and the `keep`.

Two more snapshots were served with another definition than the takeovers gave them, which showed once the index's folder was lost: one that a rollback had made the head after an alter, and one whose planner had died between noting a takeover and publishing it.

**Fix.** Each publication makes the takeovers agree with the version that it replaces and with the new one. A takeover lists the earlier snapshots that it serves, which include those on top of its own.

**Wrong guesses.** The restore, the replace and an earlier tag on the same snapshot were suspected, and so was the checker. That was right, and is unchanged.

**Rejected.** Dating the takeover by its first snapshot. After a rollback that would give the new definition to all the abandoned ones.

**Tests.** `crates/version/tests/protocol/scenarios/takeovers.rs`. The failed runs were not kept, so it is by reading that they had this cause.
