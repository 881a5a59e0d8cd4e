# H165: a table whose earlier bucket was deleted got no index

**Found by** a model tester, at f4522167.

**How it showed.** A table moved to another bucket, its rows were rewritten, its snapshots expired, and the old bucket was deleted. Its index stayed `failing`.

**Cause.** A publication looks for expired ancestors in earlier metadata files. It took a missing bucket for a passing fault, and waited. The look-ups for `as_of` and the upgrade had the same mistake.

**Fix.** `Table::earlier_metadata`, which all of them use, reports a file as missing if its bucket is gone and the table's present metadata lies in another. The table's own bucket still counts as a passing fault.

**Cost.** If the earlier bucket comes back, the gap in the ancestry stays, and `at_least` a snapshot beyond it is refused.

**Test.** `test_a_table_is_indexed_although_its_expired_history_lay_in_a_deleted_bucket`, which fails without the fix. The two twins have no tests of their own.
