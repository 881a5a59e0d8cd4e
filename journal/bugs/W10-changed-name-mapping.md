# W10: a changed name mapping was not taken for a commit

**Found by** a model tester, on release 0.3.0.

**How it showed.** With no indexer running, nodes answered by the old mapping without limit, and `index status` said `current`. After a column of imported files was dropped and added again, the repeat of an export of the kept head succeeded with nulls.
Python's repeat also took rows with the same sum of positions for the same rows.

**Cause.** Neither the head, as nodes and the state know it, nor a `reading` said anything of the name mapping. Python summed hashes that are nearly linear in the position.

**Fix.** The digest of [W7](W7-schema-id-used-again.md) covers the mapping, so a change of it is a commit. A `reading` has a digest of the names that the mapping gives its columns, and a request that sends it back is refused once those differ.
The name that a rename adds is left out, so one rename does not end a repeat. Python hashes each row's text.

A kept head still reads the dropped column of imported files as null, as PyIceberg's time travel does, since Iceberg keeps only today's mapping.

**Twins.** A repair used today's mapping, and could change an older snapshot's values. It now keeps the mapping of the version that it replaces.

**Cost.** A second rename of a column refuses the repeat, if the table has a name mapping and no commit has followed the kept snapshot.

**Tests.** `test_a_changed_name_mapping_counts_as_a_commit` and `test_a_reading_outlasts_a_rename_but_not_the_loss_of_an_imported_name` in `tests/changes/test_lookalikes.py`.
