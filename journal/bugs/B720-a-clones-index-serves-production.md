# B720: a clone's index could serve production's table

**Found by** a model tester of the fix of [H631](H631-commits-off-gives-404.md), which extended it to indexes with commits.

**How it showed.** `index create --commits` ran in a clone at another address, without an `--index-location` of its own. Production's table, which had no index, was then served with the clone's definition.

**Cause.** A table without a stamp has the only index of its name, at any address. Its metadata reads like that of a table which was restored to before its stamp, seen through another login.

**Fix.** In that case the look-up compares its database with those that the registry has noted, and gives the table no index if none is the same.

**Cost.** One request for each such look-up. A catalog that is restored to before the stamp, into another database at another address, needs `bind`.

**What is left.** REST and Hive show no database. An index without commits has no stamp, and a clone is meant to share it. Nothing then shows which of two catalogs is the clone, since the run in which they swap roles gives the same replies.

**Test.** `test_a_clones_create_gives_production_no_index` in `tests/changes/test_other_logins.py`.
