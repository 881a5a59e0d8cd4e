# B70: a refused `keep` had set its tag

**Found by** a model tester of upgrades.

**How it showed.** Beside indexers of an earlier release, `keep --snapshot` of a snapshot from before an alter exited with 1, and the tag was there.

**Cause.** The tag is set first, and then bound in the state. No command may write the state under an old planner.

**Fix.** `keep` first works out whether the tag would change the state, and refuses then. A tag that needs no such change is still set beside old indexers.

**Limit.** The tag and the state are two writes. If the second fails for another reason, the tag stays, and running the command again completes it.

**Cost.** One more read of the index's log.

**Test.** `test_a_keep_that_an_old_planner_prevents_sets_no_tag` in `tests/formats/test_upgrades.py`.
