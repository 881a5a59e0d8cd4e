# W77: a repeat passed with other scores

**Found by** a model tester of upgrades.

**How it showed.** Release 0.2.0 answered a kept export by the wrong vector column. After the rebuild, the right column had the same 50 rows within the distance. `--repeat` exited with 0, and wrote other scores in another order.

**Cause.** Both clients compared only fused scores, since any other was taken to follow from its row. That fails where a rebuild corrects an index. Exports of 0.2.0 also have no `reading` that would name the column.

**Fix.** Both clients compare each hit's score with the file's, to a millionth of it or of 1, whichever is more. They read the file as the hits come.

**Not taken.** A digest of the scores' bits would refuse a repeat over a rounding. A check of only the exports without a `reading` would miss those of 0.3.0 whose index had wrong values.

**Cost.** A repeat with scores reads three columns of its export once more. If it has a hit that the file lacks, it holds the file's remaining addresses in memory until it is refused.
A model tester showed that a text export is now refused too, if the upgrade has corrected the words of any row of an index of 0.2.0. Its hits were the same, and its scores had moved by 0.00005. The changelog's upgrade steps announce that refusal.

**Test.** `test_a_repeat_never_gives_other_scores_than_the_file_has` in `tests/client/test_exports.py`.
