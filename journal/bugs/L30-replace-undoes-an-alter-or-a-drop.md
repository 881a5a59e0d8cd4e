# L30: a replace undoes an alter or a drop

**Found by** the author of the fix of [L26](L26-replace-ends-the-index.md). **It is partly fixed.**

**How it showed.** A confirmed alter was discarded if a replace came before any planner had seen it.

**Cause.** The replace removes the alter's mark, so the table looked like a clone's.

**Fix.** The state also names the metadata file that had the mark, and a table that logs this very file has the alter. [L33](L33-note-of-a-drop.md) does the same for a drop.

**What remains.** A replace that began earlier erases the command's commit from the log too, and the log forgets it after 100 commits by default. The table then shows just what the original shows after a clone's command.
Taking every replaced table for the command's own would let a clone alter or drop the original's index. So the alter is discarded, and the drop counts only at its own address.
Once the log reaches back no further than a drop, and the index has not gone on since, the drop counts everywhere, although it may be a clone's, unless the table's guard still names the index. The files stay.

**Test.** `an_alter_that_no_planner_has_seen_outlives_a_replace_unless_it_is_a_clones` in `resets.rs`. The two scenarios there that name L30 are expected to fail.
