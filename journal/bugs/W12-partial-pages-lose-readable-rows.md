# W12: with `allow_partial`, readable rows and groups were silently lost

**Found by** two model testers of answers, at release 0.3.0.

**How it showed.** Beside one unreadable segment, 34 of 40 answers within `max_distance` lacked rows of healthy segments. After one partial page, the pages past 10,000 groups lost 100 of 16,000.
A group never came if a row in a skipped file had stood for it.

**Cause.** Three shortcuts. The exhaustive search for a last page was left out once anything had been skipped. A deep page took every group with a row before the cursor to have been returned.
And a hit whose row could not be fetched still counted as its group's.

**Fix.** The exhaustive search always runs, and the approximate try before it gets half the time. The cursor marks where its list of groups ends, only rows beyond that mark count as returned, and the pages beyond it are whole.
A page of groups that skips a file is ranked again without that file's rows. Listing the page that crosses 10,000 groups too would have let it be partial, but made cursors longer than their bound.

**Twins.** Deep pages could themselves skip a segment in their first round, which lost groups in the same way. Rankings by a column or by BM25 lost groups to a skipped file as well.

**Cost.** A partial page of groups has half of its time to fetch rows, and ranks again for each set of files that it skips. The page that crosses 10,000 groups is whole or fails. Calls and cursors have a new field.

**Tests.** The first three in `tests/changes/test_partial_pages.py`.
