# B171: the history's checker refused a skipped directory

**Found by** a model, in one run of `test_a_large_table_keeps_them_through_the_directories_and_quick_expiry` on a busy machine.

**How it showed.** A vector search with `allow_partial` and a deadline of 20 ms did without the directory of cells. The checker failed it, since its entry in `skipped` named no segment and no file.

**Cause.** The checker was older than [the rule](../../docs/queries.md#deadlines-and-partial-answers) that such an entry has only a reason. The answer was right.

**Fix.** It accepts such an entry for a vector search, and for no other query. At first it then checked nothing more, as a second model noticed. It now still checks the number of hits, the cursor and an exact search's order.

**Test.** The record of that run passes now, and `a_short_answer_that_blames_a_directory` is caught.
