# B228: an anchor stays where `main` only follows branches

**Found by** a model tester, in the last fix of L81, on Iceberg's REST catalog.

**How it shows.** Each job wrote to a branch of its own before `main` was moved to the previous job's. The anchor was still on the first job's snapshot after the twelfth.

**Cause.** The head is then never the newest snapshot, so it never counted as one that no expiry can have chosen.

**Fix.** [With the consent to commits](../commits-by-consent.md), no expiry needs an anchor. That code is deleted, and a planner's next commit removes one that an earlier release has left.

**Test.** `test_the_guard_takes_no_anchor_along` in `tests/catalogs/test_last_tag.py`.
