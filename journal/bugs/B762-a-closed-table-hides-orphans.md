# B762: a closed table hid the orphans of others

**Found by** a model tester, in release 0.6.0.

**How it showed.** One table or `_lakepin` folder that lakepin may not read made `index orphans` fail, and `doctor` omit the orphans.

**Cause.** Only discovery took a store's 403 for another table's metadata file as a denial, and all else as a passing failure. The command also stopped at the first folder that it could not list.

**Fix.** Discovery, the search for orphans and the search for a table's copies now share one test of that. A closed folder is left out with a warning, unless the user has named it, and so is the index of a closed table.
A closed table may be a renamed one, so the others' orphans are only listed, also by `doctor`. As before, they go only with `--force`, and not at all while the store refuses a table's metadata. A first version let `--force` pass that too, and an existing test then lost a renamed table's index.

**Cost.** One or two more requests after such a failure.

**Tests.** The first two in `tests/changes/test_closed_tables.py`.
