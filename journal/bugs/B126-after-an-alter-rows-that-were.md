# B126: rows were indexed again after an alter

**Found by** a model tester, at bfd5146d.

**How it showed.** After `--add-filter`, a fast-forward to an indexed branch built all its rows again. After `--remove`, so did the next compaction of each row. Later commits waited for both, and the answers were right.

**Cause.** The branch's version lacks the new column, so it was of no use as a start, nor to a cherry-pick.
And a segment's fingerprints are sums over all columns that it was built with, while a survey hashes only today's.

**Fix.** `main` borrows the branch's segments, as for a cherry-pick, and adds the column to those alone. Widening the branch's whole version would have read that column of the whole table while commits wait.

A segment's header names the columns that it was built with. The rows that a rewrite leaves unmatched are surveyed again with those that were removed, once for each set of them. A row that matches in more columns also matches in the indexed ones, so a wrong guess only costs work.

| Option | Why not |
|---|---|
| Read the removed column from the old files, and subtract its hashes | A merge beside the compaction would read the new files, in which that column may have changed |
| Store that difference once | Earlier releases have moved rows whose removed column was null then and has a value now |
| Store which fields the fingerprints cover | It changes the root's format, for what the header tells already |

**Cost.** Such a compaction's files are read twice. The planner reads a segment's header when a rewrite first touches it. A merge of such segments is done again if a compaction moves their rows meanwhile, which has no test.

**What is left.** A row is indexed again if the rewrite changes its removed column too, or if that was dropped from the table.

**Tests.** Those of `tests/changes/test_work_after_an_alter.py` fail without the fixes.
