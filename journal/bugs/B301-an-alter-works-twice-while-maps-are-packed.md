# B301: an alter did its work twice while page maps were packed

**Found by** `test_format_4_gains_columns_without_being_built_again`, which under load counted two supplements for each segment even after [B179](B179-an-alter-during-the-upgrade-works-twice.md).

**Cause.** The upgrade of format 4 gives each segment a new list of files twice: when it ends the shared lists, and when it packs the page maps. A supplement holds only for one list, and the alter waited only for the first step.
An alter whose first round takes under 5 s makes no second, so only a slow one showed it. With each read of a data file held up by 0.3 or 1.5 s, both runs made 80 supplements for 40 segments.

**Fix.** An alter waits for both steps. Keying supplements by less than their whole task was rejected, since that caused [W116](W116-a-rollback-during-an-alter.md).

**Test.** `test_an_alter_that_outlasts_the_packing_of_page_maps_does_its_work_once`, which fails without the fix.
