# W150: a node served a snapshot that was rolled back, or that a restore had lost

**Found by** a model tester, at bfd5146d.

**How it showed.** A restarted node served rolled-back rows under `max_staleness_ms`, while its peers refused. A paused node served a lost snapshot as the head after a restore. A stale answer's later pages had no `staleness_ms`.

**Cause.** `Observation::merge` took a peer's proof of age, but not its knowledge of a rollback. It also took any read with a lower sequence number for one from before the snapshot's commit. A cursor did not carry the age.

**Fix.** A known rollback travels with the proof, until `main` has the snapshot again. A read that is later than the facts, and lacks their snapshot, proves nothing. A cursor carries the first page's age, also where that is a subquery's, as the tester of this fix asked. That case has only the tester's script.

**Cost.** Cursors have a new layout, so those of bfd5146d get `snapshot_expired`. The time between two pages is taken from the nodes' clocks.

**Tests.** Two in `crates/query/src/follow/knowledge/observation.rs`, and `assert_stale_answers` in `tests/faults/test_staleness.py`.
