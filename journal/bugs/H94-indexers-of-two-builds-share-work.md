# H94: indexers of two builds shared their work

**Found by** a model tester, at 188989c8.

**How it showed.** New indexers did not wait for those of bfd5146d, and the tasks that they shared failed.

**Cause.** Both used `work/5`, although the outcomes of several jobs had changed.

**Fix.** The state file has format 6, with the fields of format 5, and the indexers work in `work/6`. A state of format 5 is served as it is. It is stored anew once no earlier indexer is left, and that stops any that starts later.
The registry, the record and tombstones keep format 5.

**Cost.** It is an upgrade like any other: nodes of bfd5146d refuse the index afterwards.

**Tests.** `test_new_indexers_wait_for_an_old_one_that_takes_a_free_lease` and `test_an_old_indexer_gets_neither_the_lease_nor_a_task` in `tests/formats/test_old_indexers.py`.
