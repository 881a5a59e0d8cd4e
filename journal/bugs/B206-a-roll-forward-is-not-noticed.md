# B206: a node did not notice that a rollback was undone

**Found by** a model tester, at 3714f659.

**How it showed.** The indexers were down, and the served snapshot was 40 commits behind. After a rollback that was undone at once, `max_staleness_ms` stayed refused.

**Cause.** The mark of a rollback was cleared only for the 20 newest snapshots of `main`.

**Fix.** Each read also tells which of the snapshots in use `main` has, however far back.

**Cost.** The peers' protocol has a new field.

**Test.** `test_a_snapshot_serves_again_however_far_back_main_has_it` in `tests/changes/test_undone_commits.py`, which failed without the fix.
