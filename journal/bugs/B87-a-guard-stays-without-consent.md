# B87: lakepin's tags stay for good once it may no longer commit

**Part of the code that this entry describes has been deleted.** lakepin now commits [only by consent](../commits-by-consent.md).

**Found by** a model tester, on real processes. Release 0.4.0 moves the guard.

**How it shows.** An indexed table gets `write.metadata.delete-after-commit.enabled`. The guard and the pins of that moment then never move, and PyIceberg ignores their maximum age. So expiry never frees their snapshots, nor the rows that are deleted later.
A rename, which ends the consent, and the upgrade of such a table lead to the same state. `doctor` warns that there are no commits, but no longer checks the tags.

**Cause.** Without the consent, no commit removes them.

**The safest behaviour.** Only a commit removes a tag, and that very commit could delete another table's metadata file, as in L4. So `doctor` names the tags and both remedies, and the README states it as a limit.

**Test.** `test_a_guard_that_lakepin_may_no_longer_move_goes_or_is_reported`.

## The limit

The same follows wherever lakepin begins to withhold its commits: on Glue after the upgrade, when an old Trino first writes, and on REST without `risk-clones`. A last commit that removes the tags would run the very risk that is to be avoided, so none is made.
A model that did not write this has checked it. A tag goes only by a commit or by its age, and lakepin learns that the consent has ended only afterwards. The age is no way out either, since it cost tables their rows in [L80](L80-expiry-deletes-live-files-after-our-last-tag.md).
So the guard now stays under every engine, and `doctor`, `index drop` and the docs say how to remove it safely.

**Test.** `test_a_drop_says_how_to_remove_the_tags_once_our_commits_are_withheld`.
