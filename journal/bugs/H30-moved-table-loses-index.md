# H30: under a policy, a moved table could not reach its index

**Found by** a model that tested the fixes of S1 to S8.

**How it showed.** With only its old folder allowed, a moved table got 503. With a `write.metadata.path`, `index create` failed.

**Cause.** The index lies beside the table's `location` of that time, and a policy let a table reach only the index folder beside its present metadata.

**Fix.** An index is known by its name: a folder with the table's UUID in any `_lakepin` of a bucket that the table may use. No rows are read from there, and a writer could already reach any `_lakepin` by moving beside it.

**Twins.** Without a policy, a table that had moved to another bucket lost its index too.

**Cost.** None.

**Tests.** `test_under_a_policy_a_moved_table_keeps_its_index` and the test after it in `tests/test_confinement.py`, and `an_index_that_a_move_has_left_behind_lies_in_a_bucket_that_the_table_may_use`.
