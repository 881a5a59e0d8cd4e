# B762: a closed table hides the orphans of others

**Found by** a model tester, in release 0.6.0.

**How it showed.** One table or `_lakepin` folder that lakepin may not read makes `index orphans` fail, and `doctor` omit the orphans.

**Cause.** A store's 403 for another table's metadata file counts as a passing failure in `tables_with` and `twins_of`. Only discovery takes it for a denial. The command also stops at the first folder that it cannot list.

It is open. `test_a_closed_table_hides_no_orphan` in `tests/test_open_messages.py` is expected to fail.
