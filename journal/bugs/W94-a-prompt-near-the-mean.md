# W94: a prompt near the table's mean misses rows of uneven lengths (open)

**Found by** a model tester, in the fix of [W92](W92-a-flickering-dimension.md) and [W93](W93-short-rows-near-the-mean.md). No release had it.

**How it shows.** The query is the table's mean plus the direction of an object that a few frames show. Each table has 1,200,000 rows of 128 dimensions.

| Table | Recall on one seed, of 25 queries | On another, of 100 | With release 0.4.0, on that other |
|---|---|---|---|
| As in W93, under `l2` | 0.91 | 0.90 | 0.956 |
| As in W92, under `cosine`, with a prompt that is a third as long | 0.78 | 0.949 | 0.991 |

The test's table has a recall of 0.99 if its rows are not scaled.

**Cause.** Not known. A hit seems to be near for two reasons at once: its length, and its object.

**Test.** `test_a_prompt_that_is_added_to_the_mean_finds_short_rows_with_its_object`, for the first table.
