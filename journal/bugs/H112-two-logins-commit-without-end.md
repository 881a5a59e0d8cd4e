# H112: the indexers of two logins commit without end

**Found by** a model tester, at 3157ef9e.

**How it showed.** While no indexer ran, a second login ran `index create --index-location`, which was accepted. Indexers then started under both logins, and kept committing to the idle table.

**Cause.** Each address has an index that is bound to it, and `Index::of` prefers the bound index to the stamp. So the two planners overwrite each other's stamp and guard.

**Fix.** It is open, and no fix has been tried.

**Test.** `test_the_indexers_of_two_logins_do_not_take_turns_at_the_stamp` in `tests/changes/test_open_bindings.py` is expected to fail.
