# B190: a refused release had removed the tag

**Found by** a model tester, at b7e88470.

**How it showed.** Beside the indexers of an earlier release, `keep --release` was refused, but the tag was gone.

**Cause.** It committed before its note in the registry, which stores the upgrade and so met their lease.

**Fix.** It stores the upgrade first. That costs nothing.

**Test.** `test_nothing_is_stored_while_an_old_planner_has_its_lease` now tries a release too, and fails on the code before.
