# W780: `since` searched the earlier snapshot with the example's present vector

**Found by** a model tester who checked the fix of [W603](W603-since-counts-its-example.md). Release 0.6.0 has it too.

**How it showed.** With `like` and `max_distance`, a row that came to match because the example's vector was corrected was never new. After all vectors were computed again, all old matches were.

**Cause.** The aim was made once, in the answering snapshot, and only written rows were candidates.

**Fix.** If the earlier snapshot has all the examples, and their vectors were other ones, its matches are listed by those, and every row is a candidate. If it lacks one, the present vectors hold for both.

**Cost.** Such a query lists all earlier rows within the distance, so it is refused beyond a million of them.

**Test.** `test_the_earlier_snapshot_has_the_examples_vector_of_that_time` in `tests/test_since.py`, and the oracle of the random test there.
