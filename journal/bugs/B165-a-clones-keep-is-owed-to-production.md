# B165: a clone's repeated keep is owed to production (open)

**Found by** a model tester, at d9e99e2c.

**How it shows.** Production releases a name that a clone still has. After `keep` of that name on the clone, production reports it as lost.

**Cause.** That `keep` makes no commit, so `confirm` notes a metadata file that both catalogs have had.

**Fix.** None was tried. A `keep` without a commit could note no file, but must then leave an earlier note of its address as it is.

**Test.** `test_a_clones_repeated_keep_is_not_owed_to_production` is expected to fail.
