# H24: an older state file and a slow clock made nodes refuse

**Found by** a model tester, at release 0.3.0.

**How it showed.** An older `state.json` was put back, and the next indexer's clock was an hour behind. Nodes ignored all its versions.

**Cause.** A generation came from the file and that clock alone, and nodes drop any that is lower than the one they know.

**Fix.** A file whose generation is below the record's counts as lost. A generation is also at least the time of the table's last commit, by its writer's clock.

**Twins.** The older file also undid an alter, which the first change prevents. [H25](H25-nodes-after-a-full-restore.md).

**Cost.** None.

**Test.** `an_older_state_file_yields_to_the_record_and_to_the_writers_clocks` in `crates/version/tests/protocol/scenarios/recovery.rs`.
