# B126: rows are indexed again after an alter (open)

**Found by** a model tester, at bfd5146d.

**How it shows.** After `--add-filter`, a fast-forward to an indexed branch builds all its rows again. After `--remove`, so does the next compaction of each row. Later commits wait for both, and the answers are right.

**Cause.** `Widener` only ever widens the served version, so `choose_base` rejects the branch's, which lacks the new column.
And a segment's fingerprints are sums over all columns that it was built with, while a survey hashes only today's.

**Next step.** No fix was tried yet. `base_for_head` could price the head's own version by its narrowed shape, and widen it if it wins. `Lender` needs the same.
For a removed column, a segment would have to say which fields its fingerprints cover, and a survey would hash those too. That changes the root's format.

**Tests.** Both in `tests/changes/test_work_after_an_alter.py` are expected to fail.
