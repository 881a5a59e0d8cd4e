# L21: an index of 0.3.0 stayed open to every clone on its server

**Found by** a model tester.

**How it showed.** Long after the upgrade, `index alter` in a staging schema of the same PostgreSQL server changed production's answers, and `index drop` there removed its index.

**Cause.** Format 3 stored only a hash of the server, which has to match every address there. The first write of format 4 kept that hash among the known addresses for good.

**Fix.** In 0.4.0 the first write dropped that hash, and left the writer's whole address. [The migration](../migration.md) now binds no address for it, not even the writer's.

**Cost.** The first alter or drop after the upgrade needs `index bind`.

**Test.** `test_no_clone_on_the_server_that_format_3_names_may_decide` in `tests/formats/test_upgrades.py`.
