# W63: a backup from before the upgrade brought a tag back with another definition

**Some code or tests that this entry names have since been deleted or renamed.**

**Found by** a model tester of the operator's tools.

**How it showed.** Under 0.3.0 an index was altered, its head was kept, and the catalog was backed up. After the upgrade and another alter, the tag was released by mistake and the backup was restored. The tag counted 330 rows, and had counted 110.

**Cause.** A restored tag gets its definition from the table's record. One of format 3 names no tags, and was asked only if it had a single definition.

**Fix.** The record's own version of the tag's snapshot names the definition. A record lists only the newest versions, and a rollback may since have given an older snapshot another definition.
So the state also keeps what it noted for the tags that came with an old record, after their release too, until their snapshots expire.

**Twins.** A record of format 1 seems to have a single definition even after an alter. It is believed only if that definition names the index's folder, as the first one does.

**What failed.** The first test passed without the fix. Its archive was written at another catalog address, and the index then keeps its old state for any table without the new address's mark. The test now uses a relative SQLite path.
Working the definition out from times was considered, but an alter can take over while the index lags, and expiry cuts the log of heads.

**Cost.** About 100 bytes of state for each tag that an altered index had at the upgrade.

**Test.** `test_a_backup_from_before_the_upgrade_brings_tags_back_as_they_were` in `tests/formats/test_earlier_tags.py`.
