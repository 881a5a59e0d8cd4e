# L55: a second login harmed the index

**Some code or tests that this entry names have since been deleted or renamed.**

**Found by** a model tester, at bfd5146d.

**How it showed.** Under another PostgreSQL login, `index create --index-location` replaced production's index. An alter under another login than the indexers' removed renamed columns. A name that another login had kept was never reported as lost.

**Cause.** A login is part of the address, and an address that is not bound was taken for a clone. Its stamp then went before the registry, and its notes counted nowhere else.

**Fix.** Before it stamps the table, such a `create` asks the index's planner whether that sees its commit, and refuses if so. If no planner runs, the new stamp does no harm at a bound address, whose own index goes first.
An alter refuses if it would remove a column that only indexers at another address have followed, and names `bind --add`. A name that is kept at any address is noted, and is owed to every catalog whose table has had that commit.

**Cost.** On a true clone, `create` makes one more commit and waits for the planner's answer.

**Tests.** `tests/changes/test_other_logins.py` and `test_it_is_reported_if_it_was_kept_at_an_address_that_is_not_bound`.

## The check failed open

A model tester found this at 3157ef9e. The indexers and nodes ran under a second login, and `index create --index-location` under that login replaced the index beside them.

**Cause.** The command took its catalog for a clone unless a planner objected, and it asked none at its own address. Nor did it ask after a rename, and it believed the first "no" of a planner whose catalog lagged or was itself a clone.

**Fix.** It now needs evidence. One function asks the planner for both kinds of witness, and the command goes on only if a planner at a bound address has missed its commit for 30 s.
Without such a planner it is refused, unless the user gives `--unwitnessed`. No flag gets past a planner that sees the commit.

**Cost.** On a true clone the command takes 30 s, or needs the flag.

**Tests.** `test_a_create_under_the_indexers_login_replaces_no_index` and `test_a_clone_gets_an_index_on_the_word_of_productions_indexer`.

A model tester found that a clone which may not write to the original's folder could not ask at all. That now counts as having no witness.
