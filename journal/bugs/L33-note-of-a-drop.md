# L33: after a replace, the note of a drop applied to the wrong tables

**Found by** a model tester, in the fix of [L26](L26-replace-ends-the-index.md). No release had it.

**How it showed.** A replace brought back an index that had been dropped through another address of the same catalog. And a harmless drop in a clone at the same address ended the original's index at its next replace.

**Cause.** The note in the marker named only an address, and an address is not a catalog.

**Fix.** The note also names the metadata file that had the reminder. It binds a table that logs that file. It binds no other if the index has gone on since, or if the address differs and the table's log shows that it never had that commit.
[L30](L30-replace-undoes-an-alter-or-a-drop.md) has what remains.

**Test.** `nor_does_it_at_another_address_of_the_same_catalog` and `an_index_that_has_gone_on_since_a_clones_drop_outlives_a_replace`.
