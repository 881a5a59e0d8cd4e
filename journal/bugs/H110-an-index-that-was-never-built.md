# H110: a declared index was never built

**Some code or tests that this entry names have since been deleted or renamed.**

**Found by** a model tester.

**How it showed.** An index with `--index-location` had its stamp, and commits were then withheld. After `index drop` and an `index create` in the default place, queries got `index_behind` for good.

**Cause.** It was not traced. The stamp that could not be removed probably led indexers to the old registry alone.

**Fix.** The change that finds indexes wherever they lie (L58, H89) came after the commit that the tester ran, and the fault no longer shows with it. The tester's script was not run again on Glue.

**Test.** `test_an_index_is_built_although_the_stamp_of_one_elsewhere_could_not_be_removed`.
