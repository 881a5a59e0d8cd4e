# S32: a running batch read what neither policy allowed

**Found by** a model tester.

**How it showed.** After an edit of the policy, a batch's subqueries got values of a copy that was refused before and after it.

**Cause.** The right was judged once by the old policy, and the files later by the new one.

**Fix.** Each policy links to its successor before that takes effect, and a caller needs the right under all of them. A subquery checks it again after its files are judged. So whichever policy judged the files also allows the caller.

**Cost.** A running batch's subqueries fail once their right is withdrawn.

**Tests.** `test_a_running_batch_loses_a_right_that_the_policy_withdraws`.
