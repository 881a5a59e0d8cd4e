# W213: a node served a snapshot that its own `at_least` called abandoned

**Found by** a model, from a lead of a model tester's.

**How it showed.** Between two reads of a node, writers rolled X back, appended, and expired the rollback's target as Java does. With the indexers down, `max_staleness_ms` still got X.

**Cause.** The search for rollbacks had a weaker rule than `at_least`. It needed a retained snapshot on `main` that was older than X.

**Fix.** It also asks the rule of `at_least` (`Index::has_left`), with what the index's state knows of ancestry.

**What stays.** PyIceberg's expiry also removes the parent's id from its children. That is [W216](W216-a-rollback-behind-erased-parents.md).

**Cost.** None to speak of.

**Test.** `test_a_rollback_is_known_although_its_target_has_expired`, which failed without the fix.
