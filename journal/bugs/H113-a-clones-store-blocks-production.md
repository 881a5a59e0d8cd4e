# H113: a clone's store blocks production

**Found by** a model tester, at 3157ef9e.

**How it showed.** A clone got its own index under another `--index-location`, as the docs say. While that folder answered with errors, production's `index bind` and `index drop` failed. A restarted node of production did not serve the table either, if its address was not bound.

**Cause.** The clone leaves a pointer in production's registry for good, and that makes production read the clone's store.

**Fix.** A pointer now names the addresses and the ids of the indexes that it leads to. It is followed only at one of those addresses, or for a table with one of those stamps, since no other table could get an index there.
`index bind` follows the others only if it finds no index of its own without them. Passing over a failing store was no option, since the table's own index may lie in it.

**Cost.** None. A plain `bind` at an address that has no index still needs every store, to list the choices.

**Test.** `test_production_does_not_need_the_folder_of_a_clones_index` in `tests/changes/test_other_logins.py`.
