# H113: a clone's store blocks production

**Found by** a model tester, at 3157ef9e.

**How it showed.** A clone got its own index under another `--index-location`, as the docs say. While that folder answered with errors, production's `index bind` and `index drop` failed. A restarted node of production did not serve the table either, if its address was not bound.

**Cause.** The clone leaves a pointer in production's registry for good, and that makes production read the clone's store.

**Fix.** It is open, and no fix has been tried.

**Test.** `test_production_does_not_need_the_folder_of_a_clones_index` in `tests/changes/test_open_bindings.py` is expected to fail.
