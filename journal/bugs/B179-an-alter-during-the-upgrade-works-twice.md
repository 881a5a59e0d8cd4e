# B179: An alter during the upgrade does its work twice

**Found by** CI. `test_format_4_gains_columns_without_being_built_again` once counted two supplements for each segment. An indexer that was stopped and continued in turns showed it in two of four runs.

**Cause.** The alter began while the served version was still of format 4. It and the pipeline each gave the segments lists of their files, under different ids. A supplement holds only for one list, so the pipeline's version voided them all.

**Fix.** An alter waits until the served version has been upgraded, unless that has an error, for which the alter may be the remedy.

**Test.** `test_an_alter_that_overtakes_the_upgrade_does_its_work_once`. The older test is unchanged.
