# H112: the indexers of two logins commit without end

**Found by** a model tester, at 3157ef9e.

**How it showed.** While no indexer ran, a second login ran `index create --index-location`, which was accepted. Indexers then started under both logins, and kept committing to the idle table.

**Cause.** Each address has an index that is bound to it, and `Index::of` prefers the bound index to the stamp. So the two planners overwrite each other's stamp and guard.

**Fix.** That `create` is now refused without `--unwitnessed` ([L55](L55-a-second-login-harms-the-index.md)). A table can still get two indexes, by that flag or from an earlier release.
So a planner that replaces the stamp of another registry's index names that index in the property `lakepin.displaced`, in the same commit. An index that finds itself named there makes no commits, and `doctor` says why.
The stamp could not simply go first, because a restore can bring any stamp.

**Cost.** The displaced index has no pins of its own. If the original is restored from a clone whose planner has once replaced the original's stamp, it makes no commits until `index bind`.

**Test.** `test_the_indexers_of_two_logins_do_not_take_turns_at_the_stamp` in `tests/changes/test_other_logins.py`.
