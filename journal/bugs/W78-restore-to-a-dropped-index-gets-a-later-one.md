# W78: a table that is restored to a dropped index gets any later one of its name

**Found by** the property test of [W71](W71-promoted-copy-takes-the-old-index.md).

**How it shows.** A table's index is dropped, and the table is restored to before the drop. A copy has its name for a while, gets an index, and is dropped. The table then has the copy's index, with the copy's definition.
If the later index is the table's own, it does not continue the restored table, so a rename or a replace before an indexer has followed loses it again.

**Fix for the second half.** In [the registry](../registry.md#the-five-rules), a table with a dropped index's stamp has the index that is bound to its name, also after a replace. After a rename that no indexer has seen, it needs `index bind`.

**Why the first cannot be fixed.** Let the table itself get that index, and be restored to the same backup again. The catalog and the store then hold the same bytes, and the table must keep its index, as in [H56](H56-replace-leaves-no-sign-of-the-index.md).
The README states the rule as a limit. `index status` shows the index's id and definition, and `index bind --index` chooses another.

**The attempt to refute that** was made by a model that wrote none of the registry. It asked what `index create` could have written down about its table. But the copy and the table had the same name, address and metadata file at that moment.
Asking that the index rest on a commit that the table logs refuses both histories. The proof stands.

**A model tester tried again to refute the proof.** Refusing every table with a dropped index's stamp would be safe for the copy's history. But a late replace brings that stamp back to a table with its own new index, which would then go offline. The proof stands.

**Test.** `test_a_table_that_is_restored_to_a_dropped_index_has_the_later_one_of_its_name`.
