# H108: open

**Found by** a model tester, after bfd5146d.

**How it shows.** With `allow_partial`, one stalled segment of 40 empties a vector search's answer. The cursor marks the healthy files' rows as seen, and with `distinct_by` there is no cursor. `skipped` names all that is missing. If the store refuses that segment at once, every healthy row comes.

**Cause.** In `coordinator/dispatch.rs`, the first stage waits for the stalled segment until 350 ms before the deadline. Each later round asks it again and takes half of what is left, so the healthy reads time out. `seeing` in `nearest.rs` counts the skipped rows as returned, and `of_readable_rows` ranks again with no time left.

**Fix.** None has been tried.

**Test.** `test_one_stalled_segment_leaves_a_partial_answer_the_hits_of_the_others` is expected to fail.
