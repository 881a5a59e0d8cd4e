# W79: a copy that dropped its index got its original's

**Found by** the property test in `scenarios/twins.rs`, in one of 3,000 stories.

**How it showed.** A copy with an index of its own took its original's name, after the original was dropped or renamed. `index drop` on the copy then recorded the original's index in it. A renamed original that no indexer had seen lost that index.

**Cause.** A drop's commit may land late and erase the next index, so a table with a drop's reminder gets the live index that was last written for its name. The original's passed for that, since it rested on a commit that the copy had inherited.

**Fix.** That rule now leaves out an index if the table logs the commit with which it gave that up. The rule for replaced tables already did.
A guarded index must rest on a logged commit to be taken, and the copy's parting came later, so the log has that too. Without a guard and beyond the log, the name still decides, as in W71.

**Cost.** One more read of the marker, when such an index is found.

**Test.** `a_copy_under_the_originals_name_does_not_get_that_ones_index_by_dropping_its_own`.
