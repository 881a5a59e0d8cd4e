# B163: a copy on Glue was offered only a risky way to an index

**Found by** a model tester, at 4bd9173f.

**How it showed.** `index create` refused a registered copy of a table that an earlier release had stamped, and named only `risk-late-commits` as the remedy.

**Cause.** The copy bears the original's stamp, which only a commit removes. The message for a withheld commit took the place of the one for that stamp.

**Fix.** `index create`, `bind` and `drop` now say to remove the inherited properties and tags with an engine, after which the copy gets its index.
The refusal stays. If the name went before the stamp, the original would get the copy's definition when the two swap their names.

**Cost.** None.

**Test.** `test_a_copy_on_glue_gets_an_index_by_the_remedy_that_create_names`.
