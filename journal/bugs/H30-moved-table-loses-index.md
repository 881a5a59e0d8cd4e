# H30: under a policy, a moved table cannot reach its index

**Found by** a model that tested the fixes of S1 to S8.

**How it showed.** With only its old folder allowed, a moved table got 503. With a `write.metadata.path`, `index create` failed.

**Cause.** The index lies beside the table's `location` of that time, and a policy lets a table reach only the index folder beside its present metadata.

**Still open.** No fix has been tried.

**Test.** `test_under_a_policy_a_moved_table_keeps_its_index` in `tests/test_confinement.py`, which must fail.
