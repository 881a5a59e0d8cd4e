# W384: `since` missed the rows whose vectors came late

**Found by** [a model tester](../checking-the-consent-again.md), at 7467272a, before `since` was released.

**How it showed.** A row had no vector, and an upsert gave it one. A vector search with `since` and without `max_distance` never returned it.

**Cause.** The earlier version was asked by the filter and the words alone, so the row counted as an earlier match.

**Fix.** An earlier match must have a vector that can be ranked, as a present one must. That condition is also part of the name under which its keys are cached.

**Twins.** If most vectors get another length, rows of unchanged segments begin to match. Such a query is now refused.
A model that had not written the fix tried earlier vectors that were null, empty, zero, too long, NaN or infinite, and a snapshot with no vector at all. Under cosine and L2, with `exact`, `max_distance`, words, a filter or an example, each answer was right.

**Test.** `test_a_row_is_new_once_its_vector_can_be_found` in `tests/test_since.py`. The oracle of its random queries has the same condition.
