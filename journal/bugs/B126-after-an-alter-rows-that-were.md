# B126: rows are indexed again after an alter (partly open)

**Found by** a model tester, at bfd5146d.

**How it showed.** After `--add-filter`, a fast-forward to an indexed branch built all its rows again. After `--remove`, so does the next compaction of each row. Later commits wait for both, and the answers are right.

**Cause.** The branch's version lacks the new column, so it was of no use as a start, nor to a cherry-pick.
And a segment's fingerprints are sums over all columns that it was built with, while a survey hashes only today's.

**Fix.** `main` borrows the branch's segments, as for a cherry-pick, and adds the column to those alone. Widening the branch's whole version would have read that column of the whole table while commits wait.

**Still open.** The compaction after `--remove`. Two ways were worked out, and neither was built, since each can turn wasted work into a wrong answer:

- Read the removed column from the old files, and subtract its hashes. A merge that runs beside the compaction matches its rows by the same sums, but would read the new files, in which that column may have changed.
- Store that difference once. Earlier releases have moved rows whose removed column was null then and has a value now, so their difference would be wrong. After the column is added again, such a row could pass for another.

A safe fix stores which fields each segment's fingerprints cover, and has a survey hash those too. That changes the root's format.

**Tests.** `tests/changes/test_work_after_an_alter.py`. The first failed without the fix, and the second is expected to fail.
