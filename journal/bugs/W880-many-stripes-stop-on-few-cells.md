# W880: many stripes each stopped on too few cells

**Found by** a model developer, who [looked for the twins of W793](../recall-at-any-size.md).

**How it showed.** With the stripes and the least work of about 30 billion rows, new vectors of 64 dimensions had a recall of 0.976 to 0.984, against 0.989 in six stripes. With still less work it was 0.944. No real table has shown it.

**Cause.** A stripe stops when hardly any of its best cells came late. It judged that by a quarter of its share of the list, which is 68 cells in six stripes and 14 in thirty. So few are often early by chance.

**Fix.** A stripe lists at least as many cells as a first scan takes, however many stripes there are.

**Cost.** None up to six stripes, which is about a billion rows. In thirty, a first list has at least 7,700 cells in place of 1,600.

**Test.** `each_of_many_stripes_has_enough_cells_to_judge_its_steps` in `crates/corpus/tests/small.rs`, which has 0.753 without the fix.
