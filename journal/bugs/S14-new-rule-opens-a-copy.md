# S14: a new rule of the policy opened another team's rows for some seconds

**Found by** a model tester, before release 0.4.0.

**How it showed.** `share.backup` was a registered copy of `people.pay`. Once a rule let another team search `share.*`, that team got the rows for up to a second before it got 403, and for longer while the catalog hung.

**Cause.** A token was judged by the policy of the moment. But a table's rivals, and whether any of them could lie anywhere, were worked out in the background, every 2 s and after a look at the catalog.

**Fix.** A table's scope now holds all its neighbours, whoever may read them. Which of them are rivals is worked out at the first use after the policy has changed, and a version's files are then judged again.
Refusing while the scope is of an older policy was not chosen, since every edit would stop all tables for seconds. Nor was confining before the policy is published, which would race with the background's own confining.

**Twin.** The other order leaked too. A request that came while the rule stood, and whose body or version came after the rule was withdrawn, was let in by the old policy and had its files judged by the new one.
The caller is now checked again before the reply starts. That would still miss a rule that is withdrawn and given back within one request.

**Cost.** A scope also lists the neighbours with the same readers. After an edit of the policy, the first query of each table judges its files again.

**Test.** `test_no_change_of_the_policy_opens_a_copy_of_another_teams_table` in `tests/test_access.py`.
