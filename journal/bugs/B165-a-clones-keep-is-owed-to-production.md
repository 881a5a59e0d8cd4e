# B165: a clone's repeated keep is owed to production

**Part of the code that this entry describes has been deleted.** A tag is now searched [only once it is kept](../kept-names.md).

**Found by** a model tester, at d9e99e2c.

**How it shows.** Production releases a name that a clone still has. After `keep` of that name on the clone, production reports it as lost.

**Cause.** That `keep` makes no commit, so `confirm` notes a metadata file that both catalogs have had.

**Fix.** A `keep` that finds its tag in place notes no metadata file, so it is owed only at its own address. It leaves an earlier note of that address as it is.

**Cost.** If a `keep` at an unbound address of the same catalog is killed after its commit and run again, only that address reports a later loss of the name.

**Test.** `test_a_clones_repeated_keep_is_not_owed_to_production`, which fails on the code before.

**Since then,** [a tag is searched only once it is kept](../kept-names.md), and only at a bound address can it be kept. That replaced this fix.
