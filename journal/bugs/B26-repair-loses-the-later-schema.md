# B26: a repair made a kept export unrepeatable

**Found by** a model that tested the upgrade from 0.3.0.

**How it showed.** A column was added, and an export was kept before the next write. After the upgrade, or any repair of lost files, `--repeat` was refused for good.

**Cause.** A version can be read with its snapshot's schema and with the table's schema of its time. Its replacement was built with the first alone.

**Fix.** The replacement gets the old root's schema, or the one that its entry names if the root is lost. Dropped columns are built first, as for a head. If the result lacks a column as the snapshot reads it, the snapshot's schema still wins.

**What is left.** If the root itself is lost and the name mapping has changed since, or expiry has removed that schema, a repeat is refused with that reason. Nothing else records them.

**Cost.** One more transition for such a version, which reads no rows.

**Test.** `test_a_repair_keeps_the_later_schema_that_answers_were_read_with` in `tests/changes/test_kept_readings.py`.
