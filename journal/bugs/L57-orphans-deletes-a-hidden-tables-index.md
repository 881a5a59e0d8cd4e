# L57: `orphans --delete` deleted the index of a hidden table

**Found by** a model tester, at bfd5146d.

**How it showed.** A catalog hid a table from the principal that tidied up while the indexers were stopped, and the table's index was purged without `--force`. So was the index of a clone that had been restored to before it got that.

**Cause.** A table that the catalog did not show counted as gone. The restored clone bore the original's stamp, which went before its own index.

**Fix.** `--delete` alone removes only what a drop has ended for seven days. Any other index has to be named with `--index ID`, or needs `--force`. Of several registries, one whose index is bound to this address goes first.

**Cost.** A job that tidies up after dropped tables has to name their indexes. The changelog has that step.

**Tests.** `test_the_index_of_a_table_that_is_not_shown_goes_only_if_it_is_named` and `test_a_clone_gets_its_own_index_back_and_not_the_originals`.
