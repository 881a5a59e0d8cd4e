# L82: a purge ignored its `--index-location` if the variable had the same value

**Found by** a model tester of the fix of L73, at b7e88470.

**How it showed.** With `LAKEPIN_INDEX_LOCATION=X`, `index drop --purge --index-location X` purged the live index in `_lakepin`.

**Cause.** The flag was told from its variable by comparing their values. `bind` and `alter` shared that.

**Fix.** The parser of the command line says where the value came from. It costs nothing.

**Test.** `test_a_command_with_a_mistyped_location_changes_no_index`, whose cases with the variable fail without the fix.
