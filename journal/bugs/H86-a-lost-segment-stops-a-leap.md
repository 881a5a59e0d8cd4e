# H86: a lost segment stopped a leap

**Found by** a model tester, at bfd5146d.

**How it showed.** After one index file was lost and a commit removed 66,000 data files, the indexer failed for good with "a version's segments lack or repeat rows of its files".

**Cause.** The loader leaves a lost segment out and distrusts its files, whose weight returns when a step reads them again. But the coverage was checked after the burial and after each step.
So it also failed without a delete, if the lost segments had more files than one step takes.

**Fix.** Within a leap, the weights are compared only once no file is distrusted. The leap's last check is always whole, so nothing unproven is published.

**Cost.** None.

**Test.** `a_segment_that_is_lost_during_a_stepwise_change_is_built_again` in `crates/indexer` has both cases.
