# B92: tests' limits on the work of vector search gave way

**Found by** a model that checked the tests which had changed since release 0.4.0. No bound on recall was loosened.

**How it shows.**

- Among 256-dimensional noisy stills, a query with near hits scanned at most its first 336 cells in 0.4.0. It then scanned 1,655 under cosine and 1,633 under dot, where segments rank their own cells. Commit 721f69d5 dropped that assertion. The corpus's later test on stills has another table, and goes through the directory.
- A tree that grew in parts had 1.058 times the squared offsets of one that was trained whole. Its test was written with 1.05.
- The limits of `crates/corpus/tests/small.rs` follow the counts. Commit a2f2f319 raised the reference mix's from 29,000 records and 200 cells to 36,000 and 300, and those of prompts on real frames from 40,000 and 390 to 53,000 and 690. That bought recall, so they were left.

**Cause.** The first is the price of the closer look at every cell that its radius does not rule out. The cells of stills are wide, so few are ruled out. The second was the noise of a last round's twelve points a group, beside which the old mean counted as only two.

**Fix.** Every table of over 200,000 rows gets a directory, whose marks replace the look. Those stills then take 329 cells in place of 1,586. Smaller tables, and segments that no directory covers yet, still take the look, since only a guess could skip it.
The old mean counts as six in the last round, which gives 1.042, and the test has its first bound again. Four gave 1.045 and ten 1.041, and founding no groups in the round before changed nothing.

**Tests.** `few_segments_need_no_closer_look`, which has the same table as the dropped assertion, `near_hits_among_noisy_stills_take_a_bounded_closer_look`, which limits its cells without a directory, and `a_tree_that_grew_in_parts_fits_about_as_well_as_one_that_was_trained_whole`.

## The limits that are still above their first values

The stills' limit has since risen from 336 cells to 384, for [W143](W143-episodes-that-start-alike.md). A later audit named four more in `crates/corpus/tests/small.rs`.

| Case | First limit | Count now | What it bought |
|---|---|---|---|
| The reference mix | 200 cells | 225, under a limit of 248 | [The fit of the stopping rule](../searching-by-marks.md#what-the-stopping-rule-needed) raised prompts from 0.939, and the mean of 20 rows from 0.933. W143's test adds some |
| Shuffled rows | 116,000 records, 3.3 rounds | 163,000 and 6.1 | No recall, but for the last 0.6 rounds, which are [W144](W144-cells-without-a-match-promised-hits.md)'s. The marks replaced the closer look, which is cheaper on these 150,000 rows but grows in proportion to the table |
| Events | 14,000 records | 36,000 | The same. Its rounds fell from a limit of 4.3 to 2.6 |
| A closer look among tight cells | 4.7 rounds | 5.1 | The same fit. Its gain on this table was not measured |
