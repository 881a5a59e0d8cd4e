# W78: a table that is restored to a dropped index gets any later one of its name

**Open.** Found by the property test of [W71](W71-promoted-copy-takes-the-old-index.md), and shown only in the simulated catalog.

**How it shows.** A table's index is dropped, and the table is restored to before the drop. A copy has its name for a while, gets an index, and is dropped. The table then has the copy's index, with the copy's definition.
If the later index is the table's own, it does not continue the restored table, so a rename or a replace before an indexer has followed loses it again.

**Cause.** A record that names a dropped index also arises when a commit without a guard lands late, and overwrites the next index's record. `Index::find` mends that by taking the newest live index that was last written for the table's name.

**Why it is open.** Asking that the index rest on a commit that the table logs would tell the two cases apart only within the log. Beyond it, a late commit would cost a table its index. No fix was tried.

**Test.** `a_table_that_is_restored_to_a_dropped_index_does_not_get_a_copys`, which is expected to fail.
