# B86: a new index took a dropped one's versions

**Found by** [the simulation of misleading catalogs](../checking-the-registry.md).

**How it showed.** An index that had no state file yet listed versions whose files were never in its folder, in 5 of 404 seeds.

**Cause.** Without a guard, a planner's commit can land after a drop and the next `create`. Its `lakepin.version.` properties then passed for the new index's.

**Fix.** A recorded version counts only if its definition is one of the index's.

**Tests.** In `crates/version/tests/protocol`: `a_late_record_of_a_dropped_index_gives_the_next_no_version`.
