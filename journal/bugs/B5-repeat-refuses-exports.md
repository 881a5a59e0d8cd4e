# B5: `--repeat` refused exports that it should repeat (partly open)

**Found by** a model tester of the clients, at release 0.3.0. The journal already admitted the half about merges.

**How it showed.** Seven of 40 exports of one page within `max_distance` were refused straight after they were made. An approximate export of a kept snapshot is refused if a merge has changed its best hits.

**Cause.** The export's page was approximate, and the repeat was bulk and so exhaustive. In the other half, an approximate ranking depends on the segments, and a snapshot keeps only its latest ones.

**Fix.** The export and its repeat now search within a distance in the same way.

**Still open.** The refusal after a merge. No fix was built. Keeping the old segments would double the index of every kept snapshot, and making every export exact would scan the whole index.
A repeat could instead fetch the rows at the file's own addresses, if exports recorded them.

**Tests.** `test_a_page_within_a_distance_is_repeated` in `tests/client`, and `test_a_kept_approximate_ranking_stays_the_same` in `tests/changes/test_long_work.py`, which is expected to fail.
