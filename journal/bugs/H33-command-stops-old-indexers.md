# H33: a new command stopped the indexers of 0.3.0

**Found by** a model tester.

**How it showed.** Midway through the upgrade, the new `keep` wrote format 4. The old indexers stopped, and a minute later every query was refused.

**Cause.** Only an unknown address had to wait for the planner of an earlier release, and format 3 knows its address.

**Fix.** No command writes over an earlier format while a planner tends it. `keep` leaves the note of its tag's definition to the first new planner, so it still works. It is refused only where it must bind the tag, during an alter.

**Cost.** `index alter` refuses until a new indexer has taken over, or for up to 45 s after the last old one was killed.

**Test.** `test_no_command_stops_the_planner_of_format_3_at_its_own_address` in `tests/formats/test_upgrades.py`.
