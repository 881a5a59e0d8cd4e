# W121: a takeover claims the snapshots of another history

**Found by** a model tester, on real processes.

**How it shows.** A table is restored to an old backup, and its index is altered. The index's folder is lost, and the restore is undone. Snapshots from before the alter then have the new definition.

**Cause.** `Since::followers` claims every snapshot with a higher sequence number than the restored table had. The corrections of [W106](W106-takeovers-and-versions-disagree.md) list only the snapshots that the table has at the time, and the versions that showed the others' definitions went with the folder.

**Fix.** A planner notes how far a history had got when it leaves it, and no later takeover claims a snapshot from before that time. Listing the versions that are set aside would have put thousands of ids into the table's record, and failed if the folder was lost first.

**Test.** `test_an_alter_in_another_history_changes_no_snapshot_that_a_restore_brings_back`.
