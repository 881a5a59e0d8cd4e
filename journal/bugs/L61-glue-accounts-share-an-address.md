# L61: `orphans` in one Glue account deleted another's index

**Found by** a model tester, at 188989c8.

**How it showed.** Two AWS accounts used `glue://` and one index location. `orphans --delete` in one deleted the other's index while its indexers were stopped.

**Cause.** The address does not hold the account that the credentials choose. So the other account's table looked like one of this catalog that had been dropped.

**Fix.** A table that is not seen no longer authorises a deletion ([L57](L57-orphans-deletes-a-hidden-tables-index.md)).

**What stays.** Plain `glue://` is still one address for all accounts. That matters only if a table is registered in both under one name, which is then [a clone at the same address](L11-clone-harms-the-index.md), with the same safeguards.
Glue's replies name the account, but a process must know its address before the catalog answers, and a new address would unbind every index on Glue. The docs say to name the account in the URI.

**Test.** `test_the_index_of_a_table_that_is_not_shown_goes_only_if_it_is_named`.

The tester's script now needs `risk-late-commits` for its `keep`, and passes with it.
