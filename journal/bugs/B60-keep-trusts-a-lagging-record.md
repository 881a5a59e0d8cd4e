# B60: a folder that was lost while the record lagged bound a kept export to another schema

**Found by** a model tester's random schema changes.

**How it showed.** Two exports were kept on one snapshot, each after a column was added. The index's folder was lost before the planner had recorded the second version, and the second export could never be repeated.

**Cause.** `keep` confirmed its tag, but left its version's schema to the planner's next commit, which may be most of a minute away.

**Fix.** The commit of `keep` records the state whenever the record lacks the schema of a kept version, on every catalog.

**Cost.** Until the planner's next commit, the record then names no current version.

**Test.** `keep_records_a_later_schema_that_the_planner_has_yet_to` in the protocol's scenarios.
