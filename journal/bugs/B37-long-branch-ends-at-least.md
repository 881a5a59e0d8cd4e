# B37: after the fast-forward of a long branch, `at_least` got 410 for good

**Found by** a model tester.

**How it showed.** A branch lost its first snapshot to expiry, and the table got over 100 more commits. Once `main` had moved to the branch, `at_least` refused all of its earlier snapshots as expired, even kept ones.

**Cause.** The planner recorded only the ancestry of `main`. It first looked for a branch's after the fast-forward, when the table's log of metadata files no longer reached the expired snapshot.

**Fix.** Each publication also records the parent of every other snapshot that the table has. These *side links* are kept apart, since a link of `main` also says that `main` has held the snapshot.
They become links of `main` when that takes them up. This covers staged and tagged snapshots too.

**Rejected.** Following the metadata log further back, as `as_of` does, fails on a table that deletes its old metadata files.

**Cost.** About 25 bytes in the log for each such snapshot. The table's record leaves out the latest few, so those are lost with the state file if they have expired by then.

**Test.** `test_at_least_outlasts_the_fast_forward_of_a_long_branch` in `tests/changes/test_history.py`.

## A branch's snapshot that expired before a publication

A second model tester got the same 410 that way. PyIceberg clears the parent of such a snapshot's child, and side links were taken only from the present metadata.
They are now traced through the metadata log by the search that traces `main`, so the same limit holds for both. A gap is recorded, so that it is searched for once.
`test_at_least_outlasts_a_branch_whose_snapshot_expired_unseen` shows it.

At first each publication made that search. A model tester stalled one earlier file, and every commit was served 17 to 34 s late. The search now belongs to the planner's chore of [B57](B57-no-ancestry-without-a-publication.md),
which holds no lock meanwhile (`test_no_version_waits_for_the_earlier_metadata_of_a_branch`).
That test first needed the version to come before a silent read was given up, after about 15 s. The file now trickles for ever, so a busy machine cannot fail it.
