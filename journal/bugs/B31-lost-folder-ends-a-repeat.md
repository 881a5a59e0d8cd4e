# B31: a lost index folder can end the repeats of a kept export (open)

**Found by** a model that tested the fix of B26.

**How it showed.** A column was added, and an export was kept before the next write. Twelve commits later the index's folder was lost. `--repeat` was then refused with the reason, although the table still had that schema.

**Cause.** Only a version's root and its entry name the later schema that it can be read with, and the table's record holds only the latest entries.

**Still open.** No fix has been tried. The record could name each tag's schema beside its definition.

**Test.** `test_an_answer_can_be_repeated_when_the_whole_folder_is_lost` in `tests/changes/test_kept_readings.py`, which must fail.
