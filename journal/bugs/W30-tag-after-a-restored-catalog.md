# W30: a tag that a restore brought back had a later definition

**Found by** a model that tested the operator's tools.

**How it showed.** A tag was released by mistake after an alter, and the catalog was restored to undo that. The tag then answered with the altered definition.

**Cause.** The state forgets a tag once it is gone. After the restore, the tag looked new and got its snapshot's latest definition.

**Fix.** The restored table carries the record of its own time. While a table does not continue the one that the state was written for, every process takes the definitions of unknown tags from that record, as it reads.
The planner then builds that version again. Asking the record for every unknown tag would be wrong: a name that is released and kept again must get the present definition, and the record may be a moment behind.

**Cost.** The tag gets `index_behind` until its version is built.

**Test.** `test_a_tag_that_a_restore_brings_back_has_its_definition` in `tests/changes/test_kept_readings.py`, with a backup from before the alter and one from after it.
