# H29: one team's property shuts another's table

**Found by** a model that tested the fixes of S1 to S8.

**How it showed.** A `write.data.path` that pointed into another team's table gave that team 403.

**Cause.** Since the fix of S4 a write path is a claim, and of two equal claims neither holds.

**Still open.** No fix has been tried. The rule stays, because the hole that it closes is worse.

**Test.** `test_another_teams_property_does_not_shut_a_table` in `tests/test_confinement.py`, which must fail.
