# W124: an alter is dated by the table's last commit

**Found by** a model tester, on real processes.

**How it shows.** An engine tags the head in a clone of the catalog. The original, which no engine has written to since, is then altered. The clone's tag is searched with the new definition from then on. No metadata file is missing, and no indexer has stopped.

**Cause.** Between two histories, the times of metadata files say whether a tag is older than a takeover. A takeover has only the time of the table's file, and lakepin dates its own commits a millisecond after the one before. So an alter seems to have happened at the last commit of an engine. The model of tags misses it, because its catalog dates every commit by the clock, and it exempts tables without commits.

**Fix.** A takeover notes the planner's clock when it is announced. An unseen tag that is dated earlier is refused, although the files put it later. A takeover also counts for tags as soon as it serves, and not only once it is confirmed.

**Tests.** `a_takeover_that_was_cut_short_changes_no_tag_that_a_clone_sets_meanwhile`, and `test_a_clones_tag_does_not_pass_for_a_later_one`.
