# W8: a tag answered with another snapshot's values of a dropped column

**Found by** a model tester, on release 0.3.0.

**How it showed.** After a rollback, a dropped column and a roll-forward, a filter on that column in the tagged snapshot found none of its 50 rows.

**Cause.** The rows were matched without the dropped column, so no segment was built. The planner took "no new segment" to mean that the segments held the column as the new snapshot has it.

**Fix.** A version keeps a dropped column only while its snapshot stays the same. When `main` moves to a snapshot that was written with another schema, the pipeline starts again, so it takes that snapshot's own version,
or indexes it with the current columns and the dropped ones together. That replaced a guess that the head's files lack every later field id.

**Twins.** That guess was the tester's lead for tables with a name mapping. Older snapshots are indexed with their own schema, and were not affected.

**Cost.** None to speak of.

**Test.** `test_a_roll_forward_serves_its_own_values_of_a_dropped_column` in `tests/changes/test_lookalikes.py`.
