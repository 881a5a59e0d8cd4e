# W96: a rebuild of format 1 that was left halfway changes a definition

**Found by** reading the migration.

**How it shows.** Release 0.1.0 altered an index, and 0.4.0 had built only some of the earlier snapshots again when it was replaced. `exact` on one of the others then searched with the later definition. So did it on any of them, once the folder was lost.

**Cause.** 0.4.0 stored a definition that it had found again as retired since the index's creation. The migration believed that date.

**Fix.** Such a definition is dated as a forgotten one is, by the last snapshot that has a version of it. Each takeover also lists the earlier snapshots that have its definition.

**Tests.** `test_a_rebuild_of_format_1_that_was_left_halfway_changes_no_definition`, on an archive that 0.4.0 wrote.
