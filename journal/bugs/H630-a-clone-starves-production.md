# H630: a clone starves production

**Found by** a model tester, in release 0.6.0.

**How it showed.** A clone's indexer took the lease while production's was restarted. Production's queries were refused from a minute later on, without end.

**Cause.** The clone had published a later snapshot, so production's indexer took its own catalog for one that lags. It stepped down before the 30 s were over, and the clone published again.

**Fix.** A state that was written at an address with a worse claim to the lease is no evidence of lag. In a study of 540 schedules, those that starved fell from 219 to none. The other address's versions are still set aside.

**Test.** `a_clones_later_commits_hold_up_no_planner_at_a_better_address` in `restores.rs`.
