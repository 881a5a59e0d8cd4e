# B212: a replace counts as a rollback (open)

**Found by** a model tester of the fix of W216, which caused it.

**How it shows.** After `CREATE OR REPLACE`, a query that allows an hour's staleness is refused until the new rows are indexed.

**Cause.** A head without a parent also follows a rollback whose target PyIceberg has expired.

**Next step.** It cannot be such a rollback if no older snapshot has expired. That would only narrow it. W216's fix stays, since it replaced a wrong answer.

**Test.** `test_a_replace_is_no_rollback` is expected to fail.
