# L22: the recipe for near-duplicates deleted the last copies beside a writer

**Part of the code that this entry describes has been deleted.** [No recipe rewrites a table](../recipes.md) any more.

**Found by** a model that tested the clients.

**How it showed.** A writer deleted the frames that stood for the duplicates, after the recipe's check and before its commit. Both commits succeeded, and no copy was left.

**Cause.** PyIceberg repeats a lost commit on the new head, and checks only the rows and files that the commit replaces. The standing frames were not among them.

**Fix.** The recipe replaces the standing frames too, and puts them back, so PyIceberg's own check covers them. Failing whenever `main` has moved would never succeed beside a busy writer,
and with its retries off PyIceberg deletes the files of a commit whose reply was lost.

**Cost.** Files that hold only standing frames are written again.

**Tests.** `test_a_duplicate_stays_if_that_frame_goes_just_before_the_commit` and the test after it in `tests/client/test_recipes.py`.

**Replaced.** That code and its tests are gone, since the recipes no longer write to a table. See [the recipes](../recipes.md).
