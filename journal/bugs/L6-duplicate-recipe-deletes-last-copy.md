# L6: the recipe for near-duplicates deleted rows that should stay

**Part of the code that this entry describes has been deleted.** [No recipe rewrites a table](../recipes.md) any more.

**Found by** a model tester of the clients, at release 0.3.0.

**How it showed.** Run twice in a row, the recipe deleted every copy of 500 frames. It also deleted a frame's row outside the filter, and left the one inside.

**Cause.** It passed on only a number of rows for each frame. That number came from one snapshot and one filter, and was applied to all rows of the newest snapshot.

**Fix.** The count carries each row's file and position, and those of the rows that stand for them. The deletion checks that all of them are still in the table's head, and refuses otherwise.
It then puts back exactly the other rows of those frames. Afterwards it waits until the client sees the commit, so that a second run counts the new snapshot.
Refusing whenever the head has moved was simpler, but would always refuse on a table that takes new rows all day.

**Twins.** A duplicate was also deleted after another writer had removed the frame that stood for it. The recipe for a new model commits only if `main` has not moved, and PyIceberg does not repeat that kind of commit.

**Cost.** The deletion makes one more query for each 10,000 frames, and waits for the index twice.

**Tests.** `test_duplicates_are_dropped_once`, `test_a_duplicate_stays_if_the_frame_that_stood_for_it_is_gone` and `test_only_the_counted_rows_are_dropped` in `tests/client/test_recipes.py`.

**Replaced.** That code and its tests are gone, since the recipes no longer write to a table. See [the recipes](../recipes.md).
