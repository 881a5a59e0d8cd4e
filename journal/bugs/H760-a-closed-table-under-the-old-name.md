# H760: a closed table under its old name stopped a renamed one

**Found by** a model tester, in release 0.6.0.

**How it showed.** An indexed table was renamed, and a table that lakepin may not read took its old name. The renamed one could not be searched, bound or dropped.

**Cause.** The look-up loads the bound name, and passed on any error but a missing table.

**Fix.** A table that cannot be read for good counts as the original, whether the catalog or the store refuses it. So the renamed one has no index, its refusal advises `index bind`, and that now works.

**Why it needs `bind`.** Take one run with this rename, and another in which the original was copied and then closed to lakepin. Every read gets the same reply in both, and the copy must not get the index.

**Cost.** Two more requests if the store fails to give that table's metadata.

**Test.** `test_bind_gives_a_renamed_table_its_index_beside_a_closed_one_of_its_old_name` in `tests/changes/test_closed_tables.py`.
