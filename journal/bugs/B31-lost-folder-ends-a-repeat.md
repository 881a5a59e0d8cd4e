# B31: a lost index folder ended the repeats of a kept export

**Found by** a model that tested the fix of B26.

**How it showed.** A column was added, and an export was kept before the next write. Twelve commits later the index's folder was lost. `--repeat` was then refused with the reason, although the table still had that schema.

**Cause.** Only a version's root and its entry name the later schema that it can be read with, and the table's record holds only the latest entries.

**Fix.** The entry of a tagged snapshot stays in the state, and so in the record, if it names a later schema (`version/readings.rs`). The planner takes it back from the log if the tag comes later.
After a loss it is then a version with a lost root, which [B26](B26-repair-loses-the-later-schema.md) already repairs with that schema. A schema beside each tag's definition would have needed a second way to repair.

**Cost.** One property for each such snapshot. The limits of B26 hold here too. [B50](B50-lost-state-ends-a-repeat.md) is about catalogs where indexers may not commit.

**Test.** `test_an_answer_can_be_repeated_when_the_whole_folder_is_lost` in `tests/changes/test_kept_readings.py`.
