# W127: a clone that is bound later passes for the table that was watched

**Found by** a model tester, on real processes, while trying to refute the fix of [W123](W123-an-unseen-tag-passes-for-its-namesake.md).

**How it shows.** An engine tags the head in a clone of the catalog. The original is altered, and gets a tag of that name too. Both get commits, and the clone deletes its old metadata files. Its tag is rightly refused. After `index bind` on the clone, it is searched with the new definition.

**Cause.** Rule 4 takes a tag with a broken trail for one that planners watched, if the address is bound and the trail's oldest file lies between two sightings by its time and number. That does not show that the file belongs to the watched history.

**Fix.** That exception is deleted, so the binding plays no part in which tag a table has.

**Test.** `test_a_clones_tag_does_not_pass_for_one_that_was_watched_meanwhile`.
