# W106: older snapshots change their definition

**Part of the code that this entry describes has been deleted.** A tag is now searched [only once it is kept](../kept-names.md).

**Found by** a model tester, on real processes.

**How it shows.** There are three ways, which break invariant 4 of [versions](../../docs/architecture.md#invariants) or the rule that older snapshots keep their definition. Tags that have a note are not affected.

- After an alter, `main` is rolled back and then set forward again. The snapshots in between get the new definition, and the old one again once the index's folder is lost.
- An alter takes over beside a writer that never pauses. The snapshot just before the takeover's is served with the new definition, and with the old one once the folder is lost. In one run, that happened at two of three alters.
- A pending alter takes over while a restored and renamed table borrows the index. Once the original is back and the folder is lost, its older snapshots get the new definition.

**Cause.** The pipeline gives every snapshot on its way a version of the serving definition, and `add_entry` let that replace the snapshot's own. But `note_takeovers` listed only the version that became current, and the snapshots on top of it. In the third case, `Since::followers` compares the original's sequence numbers with those that the borrower has given out again.

**Fix.** The rule of [W108](W108-a-snapshot-takes-its-tags-definition.md) ends the first two ways, since a version on the way to a head no longer changes its snapshot's definition. For the third, each publication of a current version compares the takeovers with the versions of all retained snapshots, and notes a *correction* that lists those which differ.

**Tests.** `test_a_rollback_that_is_undone_changes_no_snapshot_in_between` and `test_a_borrowers_takeover_changes_no_snapshot_of_the_original`. The second way is a race, and has no test.
