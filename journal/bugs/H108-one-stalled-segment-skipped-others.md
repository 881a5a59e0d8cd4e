# H108: one stalled segment got healthy ones skipped

**Found by** a model tester, after bfd5146d.

**How it showed.** With `allow_partial`, one stalled segment of 40 emptied a vector search's answer, and the pages ended without the healthy rows. `skipped` named all that was missing.

**Cause.** The first stage waited for the stalled segment until 350 ms before the deadline. Each later round asked it again and took half of what was left, so the healthy reads timed out too.

**Fix.** A stage gives up after half of the time that is left, once all that it waits for is silent or has stalled, as H134 describes. One whose nodes are only computing keeps all its time.
No later stage asks a skipped segment again. And a stage that had under a tenth of the query's time skips nothing for being late: the query fails at its deadline, so that its page can be asked for again.

**Cost.** A read that would have ended in the second half of the time is now skipped. Many stalls in a row give `deadline_exceeded` in place of a nearly empty page.

**Test.** `test_one_stalled_segment_leaves_a_partial_answer_the_hits_of_the_others`.

A first version of that last rule failed before the deadline, which `test_a_large_table_keeps_them_through_the_directories_and_quick_expiry` caught.
