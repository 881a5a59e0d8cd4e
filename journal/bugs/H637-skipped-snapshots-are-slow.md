# H637: skipped snapshots were slow

**Found by** a model tester, in release 0.6.0.

**How it showed.** After a backlog of upserts, skipped snapshots got versions at 0.2 a second. One cost 38 requests to the store in a backlog of 10 upserts, and 358 in one of 120.

**Cause.** The newest was built first, from the cheaper of its child and its nearest ancestor with a version. To take back an equality delete puts every older file in doubt, so the ancestor won. Each snapshot thus applied all commits since the start of the gap.

**Fix.** Where the child is no append, a gap is crossed forward in strides of a power of eight, and the gaps between those in shorter ones (`plan/gaps.rs`). Eight gaps are built at once. The way back over an equality delete is no longer priced by reading all manifests.

| Option, for a gap of 86,400 | Times that a commit is read | Steps from the gap's start, each with a segment and a run of keys |
|---|---|---|
| The newest first, as before | 43,200 | 1 |
| The oldest first | 1 | 86,400 |
| **Strides of eight** | **Under 6** | **At most 42** |

The first try changed nothing in the test. Its client asks for each snapshot in turn, and a round ended as soon as it had built one that was asked for. That was the second option, at one snapshot a second. A round now hands such a version in, and goes on.

**Cost.** Before a compaction or an overwrite, the gap's rows are read once more where one step back might have been cheaper. A snapshot that a query asks for is still built in one transition, however far it lies from the next version.

**Tests.** `test_skipped_upserts_cost_the_same_however_many_came_before` in `tests/test_work_by_history.py` fails without the fix. Those of `plan/gaps.rs` count the reads and the steps for a day of commits.
