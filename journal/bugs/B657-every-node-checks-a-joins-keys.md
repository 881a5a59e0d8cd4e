# B657: every node fetched all of a join's keys after each commit

**Found by** a model tester, in release 0.6.0.

**Cause.** `Joins::check_keys` listed all keys at the coordinator, to see that none comes twice, and its result held for one set of segments.

**Fix.** A node remembers the last version that has passed. It lists the keys of the segments that may have a row which that version lacks, as `since` finds them, and counts all rows that have those keys. Deletes cost nothing, and a rollback counts as a change.
If the earlier version cannot be read, or a key does come twice, it lists all keys as before.

**A fault of the fix.** A model tester lost the segment that had a key's second row. The check went on in the repaired version, which lacked the segment that it named, and so passed once. It now stays with one version, or lists all keys. The last test of that file shows it.

**Not taken.** One node could check for all others. That node would still fetch every key after each commit, and every query would depend on it. So the earlier test, which asked for that, was replaced by one that counts bytes.

**What is left.** A node's first join with a table still fetches all of its keys, and a merge has the merged segment's keys checked again. A key of several columns is still tested in every row, but only the new ones are sent.

**Tests.** `test_a_commit_has_only_its_own_keys_checked` in `tests/test_joins_under_change.py`. The next test there compares the check with a scan through random appends, deletes and rollbacks.
