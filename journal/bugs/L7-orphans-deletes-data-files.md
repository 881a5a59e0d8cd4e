# L7: `index orphans` deleted a table's data files

**Found by** a model tester, at release 0.3.0.

**How it showed.** A table lay in a folder named as Trino names them, with files in `2026/`. `index orphans --delete --force` on the folder above deleted them.

**Cause.** Any folder `x-<uuid>/<hex>` passed for an index, with no sign of one, and ids were parsed at any length. The whole folder was then removed.

**Fix.** An id has exactly 32 lower-case digits, and the UUID its hyphens. A folder counts as an index only if a state or a tombstone names it, or if all its files have lakepin's own names.
Only files with those names are ever deleted, and only under a tombstone.

**Twins.** `index drop` and the indexers removed whole folders too, at a location that a table's writer could choose. They share the one function now. Clean-up took a file `objects/2026` for an object.

**Cost.** None.

**Test.** `test_a_tables_data_files_are_never_taken_for_an_index` and `test_only_lakepins_own_files_go_with_an_orphan` in `tests/changes/test_orphans.py`.
