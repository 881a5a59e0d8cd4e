# L18: at the upgrade, a backup of the same name took the index

**Found by** a model tester, at release 0.3.0.

**How it showed.** Tables of 0.2.0 were registered as `backup.<same name>`. After the upgrade five of six had lost their index to the backup.

**Cause.** Formats 1 and 2 name no table, and the index's folder has no namespace. Both tables presumed to own the index, and the first write won.

**Fix.** All tables of that name are compared: by whether they have every commit, then by whether their namespace is in their location, and then by their last change. Of two equal ones neither gets the index until one changes.

**Twins.** A backup in another catalog is a clone ([L11](L11-clone-harms-the-index.md)).

**Cost.** Opening an index of those formats lists the catalog, until an indexer has named its table.

**Test.** `test_a_copy_of_the_same_name_in_another_namespace_does_not_get_the_index` in `tests/formats/test_upgrades.py`.

**A twin.** If the original's namespace could not be listed just then, the copy still had no rival. That look now fails, so an index of format 1 or 2 is not opened while any namespace fails.
`test_a_copy_does_not_get_the_index_while_the_original_cannot_be_listed` shows it.
