# H130: One extreme under many names aborts a node

**Found by** a model tester, at 4bd9173f, as a rest of H80.

**How it showed.** 32 names for `min(task)`, over 20,000 groups with texts of 8 kB, aborted two nodes under the documented limit on memory.

**Cause.** Equal aggregates share one total. Its text was charged once, and written for each name.

**Fix.** The texts are charged as often as the most named extreme is written.

**Test.** `test_long_texts_that_can_never_fit_say_so`.
