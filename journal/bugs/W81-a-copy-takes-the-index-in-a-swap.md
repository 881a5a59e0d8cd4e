# W81: a copy takes the index in a swap of names (open)

**Found by** a model tester, in the fix of [H55](H55-replace-spans-the-upgrade.md). The code before that fix had it too.

**How it shows.** A table is renamed, and its registered copy gets the old name at once. In 3 to 7 of 10 such swaps the copy took the index, and the original's searches got 404.

**Cause.** A table with the index's record, its owner's name and its folder passes for the owner. Nothing looks for the original under a new name. A replaced copy does the same if its guard is from before the upgrade. There was no time for a fix.

**Test.** `a_copy_that_takes_the_name_at_once_leaves_the_index_to_the_original` in `crates/version/tests/protocol/scenarios/twins.rs` is expected to fail.
