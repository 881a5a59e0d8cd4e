# W247: the directory trusted its codes too far for queries beyond their head

**Found by** the corpus, on `arms:512 --seed 6406`, a shape that was added for [W226](W226-tight-cells-behind-a-segments-ranking.md).

**How it showed.** Through the directory, a left arm's state had a recall of 0.90 in the first 10 queries, and 0.964 in 100. The search of bb048b95 had 0.970. The segments' own ranking had 0.999.

**Cause.** A long vector's entry has two bits for each of the leading principal axes, its *head*, and one bit for each other. A cell's floor allowed for three deviations of the error of two bits.
This query lies along axes on which most rows do not vary, so mostly beyond the head, where the error is twice as great. The cells with the hits were listed, but their floors did not reach the last hit.

**Wrong guesses.** Opening all groups, a wider margin for the entries' first layer, and granting cells six times the lean each left the recall at 0.964.

**Fix.** The error follows the share of the query that lies beyond the head. The kind has 0.997, and scans 8,350 cells in place of 5,770.
On `reference:768` at 1M rows, the mix scans 241 cells in place of 216, in as many rounds. It was not measured on a larger table. Vectors whose head is the whole of them are not affected.

**A twin that stays.** The marks' estimates use the error of two bits too (`crates/cells/src/candidates.rs`), beside their own. No loss was traced to that.

**Test.** `a_query_along_the_axes_that_the_directory_codes_in_one_bit`, whose ten queries have 0.90 without the fix.
