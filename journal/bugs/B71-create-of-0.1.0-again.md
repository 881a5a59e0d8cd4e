# B71: the `index create` of 0.1.0 could not be run again

**Found by** a model tester of upgrades.

**How it showed.** After the upgrade, the command that had declared an index with a text column exited with 2, "already has another index".

**Cause.** The same flags now ask for folded words, and an index of 0.1.0 has plain ones.

**Fix.** The words of format 1 were nobody's choice, so `create` accepts them for either kind. It changes nothing, and the index keeps its words until it is altered.

**Twins.** The words of format 2 were already accepted.

**Cost.** None.

**Test.** `test_a_stored_index_opens_whole` in `tests/formats/test_stored_formats.py`, which used to leave that step out for format 1.
