# L29: PyIceberg's expiry removes a tag that `keep` has just set

**Found by** a model tester, whose writer expired every untagged snapshot beside a stream of `search --keep`. Four confirmed names lost their tags.

**Cause.** PyIceberg 0.12 chooses the snapshots by the table that it has loaded, and sends `RemoveSnapshotsUpdate` with no requirement. The catalog applies that to the newest metadata, and the update also removes every ref to those snapshots.
So a tag that anyone sets between that load and the commit is removed, however long before the commit. The test shows it with no race and no fault.

**Why lakepin cannot fix it.** The load leaves no trace in the catalog or the store, so `keep` sees the same with and without such a job, and must succeed without one. These were weighed:

| Way | Why not |
|---|---|
| Make the expiry's commit fail | It asserts nothing. It fails only if one of its snapshots is gone already, and lakepin removes none |
| Wait, and look at the tag again | The job may hold its table for any time |
| Put the snapshot and the tag back | That undoes the user's commit, whose job may be deleting the files. The table would then name files that are gone |
| Keep only what has been a head or tagged throughout | `keep --snapshot` could then keep no older snapshot, and `search --keep` would fail beside any busy writer, unless lakepin pinned every snapshot that it serves |

**The attempt to refute that** was made by another model, with PyIceberg 0.12 on a table of format 2. Two ways work mechanically, so it is not true that the libraries refuse them. Neither is safe.

| Way | What the trial showed | Why not |
|---|---|---|
| Add the snapshot again without its parent | PyIceberg takes it with its old id and sequence number, and scans its rows | A transaction that removes the tag on purpose and expires the snapshot left equal metadata. lakepin would bring back rows that a user has erased |
| Tag a new snapshot that shares the manifest list | It outlived the expiry, which does not know its id | The tag would name another id than the answer did. And once the job deleted the files that it had chosen at its load, the table had a snapshot that could not be read |

**The safest behaviour** is to report the loss. The registry's note outlives the tag, so `keep --list`, `index status`, `doctor` and a query by that name all say that it is gone. The README states that as a limit.

The fix belongs in the engines, which could refuse to remove a snapshot that has a ref when the update is applied. An expiry that spares the last minutes' snapshots, as it should anyway, never meets `search --keep` on the newest version.

**A model tester tried again to refute the proof.** A branch goes with its snapshot as a tag does. lakepin could leave an old snapshot of its own as a bait, and remove it in `keep`, so that an expiry which had chosen it fails.
But an expiry by id never chooses the bait, each successful one uses it up, and lakepin would add snapshots and fail the user's job. The proof stands.

**Test.** `test_a_tag_that_an_earlier_expiry_takes_is_reported_as_lost`.

## The loss was not always reported

A model tester found at bfd5146d that a name went unreported if another login had kept it ([L55](L55-a-second-login-harms-the-index.md)), or after a refused release ([B132](B132-a-refused-release-forgets-the-name.md)).
Both are fixed, and `tests/changes/test_lost_names.py` shows that. The loss itself stays a limit.
