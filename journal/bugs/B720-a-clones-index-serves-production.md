# B720: a clone's index can serve production's table (open)

**Found by** a model tester of the fix of [H631](H631-commits-off-gives-404.md), which extended it to indexes with commits.

**How it showed.** `index create` ran in a clone at another address, without an `--index-location` of its own. Production's table, which had no index, was then served with the clone's definition.

**Cause.** A table without a stamp has the only index of its name, at any address. Its metadata reads like that of a table which was restored to before its stamp, seen through another login.

**A fix that is left to try.** On SQL catalogs and Glue, the look-up could compare its database with the one that the registry has noted. That costs a request, and REST and Hive show none.

**Test.** `test_a_clones_create_gives_production_no_index` in `tests/changes/test_other_logins.py` is expected to fail.
