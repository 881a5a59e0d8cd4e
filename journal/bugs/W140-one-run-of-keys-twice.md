# W140: one run of keys twice

**Found by** a model tester, at bfd5146d.

**How it showed.** After missed commits, a tag, a rollback and upserts, the head served deleted rows.

**Cause.** That of [W141](W141-one-segment-twice.md). A file came back during a backfill, and its task yielded the run of keys whose file was noted as gone.
The run was later dropped as spent, while a manifest's note said that the file had its keys.

**Fix.** No outcome is taken twice, and a root with one run twice is refused and repaired, as W141 describes.

A dropped or merged run leaves no trace but rows that failed to die, so no look at a root finds those versions. A ledger therefore gets the record `Proven` with its
first equality delete or note of keys. One without it is loaded without its notes, and without its manifests if it has equality deletes. The next transition then reads all deletes again.
`planner/audit.rs` hands the older versions of that kind to the backfill, and sets `is_audited` in the state when none is left. A new index has that from the start.

**Cost.** After the upgrade, the first version of a table with equality deletes compares all files and reads those deletes again. So does each retained snapshot that has any, in the background.
No rows are indexed again unless they were wrong. A wrong version without a repeated run is served until its turn comes, since nothing tells a node of it.

**Tests.** `tests/formats/test_repeated_outcomes.py`, with the history `keys`, on a new index and on one that was already wrong.
