# W120: a takeover serves before it is confirmed

**Found by** a model tester, on real processes.

**How it shows.** The planner publishes the head with a new definition, and is killed before the registry confirms that. Nodes answer by the new definition. After one commit and the loss of the index's folder, `exact` on that snapshot has the old one again.

**Cause.** Nodes serve a version whose takeover only the state records. Two files cannot be written at once, but no answer has to depend on the first alone: nodes could wait for the confirmation.

**Fix.** If the state is lost, an announced takeover counts, unless its alter was called off. If it had not served, it thereby takes effect late, which undoes no answer. Having nodes wait would have refused queries after each restart until a planner was back.

**Test.** `test_a_takeover_that_has_served_outlasts_its_planner_and_the_folder`.
