# W187: a resumed batch hid its staleness

**Found by** a model tester, after the first fixes to bfd5146d.

**How it showed.** With the indexer down, a batch with `max_staleness_ms` said that its answers were 65 s old. Its continuation by `resume` gave the same old rows without `staleness_ms`.

**Cause.** `resume` carried no age. Nor did the cursor of a batch's answer, and `search --keep` dropped the age when it went on by the new name.

**Fix.** `resume` carries the greatest age of all that the batch has pinned, and its queries and their cursors start from that. `--keep` prints the age. `mine` has no such fault, since a client that is cut off starts again.

**Cost.** If only a subquery's table is stale, all answers of a resumed batch give its age.

**Test.** `assert_stale_batches` in `tests/faults/test_staleness.py`. The line that `--keep` prints has no test.
