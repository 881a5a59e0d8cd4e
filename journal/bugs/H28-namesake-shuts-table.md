# H28: under a policy, a namesake shuts an honest table

**Found by** a model that tested the fixes of S1 to S8.

**How it showed.** A table that was published by a rename got 403 once its old name was used again in another folder.

**Cause.** The fix of S4 takes every folder that is named like a table for that table's, since a move leaves no lasting trace.

**Still open.** No fix has been tried. The rule stays, because the hole that it closes is worse.

**Test.** `test_a_namesake_elsewhere_does_not_shut_a_table` in `tests/test_confinement.py`, which must fail.
