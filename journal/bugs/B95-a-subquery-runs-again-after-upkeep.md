# B95: a repeated subquery runs again after its table's upkeep

**Found by** CI on a busy machine. No release has it, and no answer was wrong.

**How it shows.** About a second after the labels are indexed, a repeated subquery has the stage `subquery` once more, although nobody has committed.

**Cause.** Its result was kept under the root of the labels' version. Upkeep publishes further roots of one snapshot.

**Fix.** The result is kept under the live rows of the segments, as a tally is. A merge of segments still makes it run again.

**Test.** `test_a_subquery_is_not_run_again_for_a_version_with_the_same_rows` in `tests/test_subqueries.py`.
