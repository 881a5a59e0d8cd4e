# L55: a second login harmed the index (partly open)

**Found by** a model tester, at bfd5146d.

**How it showed.** Under another PostgreSQL login, `index create --index-location` replaced production's index. An alter under another login than the indexers' removed renamed columns. A name that another login had kept was never reported as lost.

**Cause.** A login is part of the address, and an address that is not bound was taken for a clone. Its stamp then went before the registry, and its notes counted nowhere else.

**Fix.** Before it stamps the table, such a `create` asks the index's planner whether that sees its commit, and refuses if so. If no planner runs, the new stamp does no harm at a bound address, whose own index goes first.
An alter refuses if it would remove a column that only indexers at another address have followed, and names `bind --add`. A name that is kept at any address is noted, and is owed to every catalog whose table has had that commit.

**Cost.** On a true clone, `create` makes one more commit and waits for the planner's answer. If production's processes themselves use an address that is not bound and its indexers are down, they follow the new stamp until `bind`. No file is lost then.

**Tests.** `tests/changes/test_other_logins.py` and `test_it_is_reported_if_it_was_kept_at_an_address_that_is_not_bound`.

**Still open.** A model tester found this at 3157ef9e. The index was created under one login, and the indexers and nodes ran under a second. `index create --index-location` under that second login exited with 0 and replaced the index beside the running indexer. `require_another_catalog` returns early if the planner has the command's own address. No fix has been tried. `test_a_create_under_the_indexers_login_replaces_no_index` in `tests/changes/test_open_bindings.py` is expected to fail.
