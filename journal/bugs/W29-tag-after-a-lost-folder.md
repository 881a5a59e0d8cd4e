# W29: a tag took the previous definition after the index's folder was lost or restored

**Found by** a model that tested the operator's tools.

**How it showed.** After `index alter`, `keep` on that head and twelve commits, the folder was put back from an older backup. The tag then counted 100 rows for a stemmed word instead of 300.

**Cause.** The fix of W9 wrote each tag's definition into the state file alone. The table's record, which stands in for a lost state, lacked it, so it was guessed from the snapshot's age.

**Fix.** The record holds the tags' definitions, and a change of them makes it due.

**Cost.** About 100 bytes of table properties for each tag of an altered index, and one commit after a new tag. A folder that is lost in the seconds before that commit still loses the note.

**Test.** `test_a_tag_keeps_its_definition_when_the_whole_folder_is_lost` in `tests/changes/test_kept_readings.py`.
