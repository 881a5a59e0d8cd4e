# W81: a copy takes the index in a swap of names

**Found by** a model tester, in the fix of [H55](H55-replace-spans-the-upgrade.md). The code before that fix had it too.

**How it shows.** A table is renamed, and its registered copy gets the old name at once. In 3 to 7 of 10 such swaps the copy took the index, and the original's searches got 404.

**Why it cannot be fixed.** Registering a copy under the new name, and leaving the original alone, gives the same catalog and the same store.

**The attempt to refute that** was made by a model that wrote none of the registry. If the original has later commits than the copy, the freshest table could win. But a user who registers the table under another name and then restores it leaves those bytes too.
A catalog's own id or time of creation could show which row was renamed. But moving a broken table aside and giving its name to a backup is the very same two renames, and there the user wants the index to stay. Only the user knows, so the proof stands.

**The safest behaviour.** In [the registry](../registry.md#the-five-rules) the index stays with its name, so that name's clients go on getting right answers. The other table's refusal names `index bind`, which moves the index with its kept snapshots and rebuilds nothing. The README states that as a limit.

**A model tester tried again to refute the proof.** Serving both names would spare the renamed table its 404, but only until either table commits, since one index follows one history. Going by the table that is written to next would let one stray write to a backup take the index. The proof stands.

**Test.** `test_after_a_swap_the_name_has_the_index_and_bind_moves_it`.
