# B52: after a rollback, a node with a slow clock called a past `as_of` future

**Found by** a model tester of histories.

**How it showed.** A node's clock was ten minutes slow. After a rollback, a time at which an undone snapshot had been the head got 400 "lies in the future".

**Cause.** The table's last commit was taken from the head and its ancestors.

**Fix.** It is the latest time of the table's metadata and of all its snapshots.

**Test.** `test_a_rollback_does_not_put_a_past_time_in_the_future` in `tests/changes/test_history.py`.
