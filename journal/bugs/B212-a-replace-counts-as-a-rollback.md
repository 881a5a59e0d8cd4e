# B212: a replace counted as a rollback

**Found by** a model tester of the fix of W216, which caused it.

**How it showed.** After `CREATE OR REPLACE`, a query that allowed an hour's staleness was refused until the new rows were indexed.

**Cause.** A head without a parent also follows a rollback whose target PyIceberg has expired.

**Fix.** The trace of [W217](W217-a-rollback-inside-an-expired-stretch.md) tells them apart. A snapshot that had no parent in its first metadata file is a replace, and the trace goes on from the head before it. So it also finds a rollback that came before the replace.

**Cost.** Each node reads one earlier metadata file after a replace. Without that file, it still refuses.

**Tests.** `test_a_replace_is_no_rollback` and `test_earlier_metadata_shows_what_lies_behind_a_cut`, which failed without the fix.
