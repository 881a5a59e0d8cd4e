# B281: a missing choice about commits passed for a lagging index

**Found by** [a model tester](../checking-the-consent.md), at ea7cf4a9.

**How it showed.** After an upgrade without `index commits on` or `off`, new indexers leave the table alone. If its guard could not age out, nodes and `index status` said only that the index was behind.

**Cause.** Those indexers do not upgrade the index, and so cannot leave their error in it.

**Fix.** Nodes and `index status` ask the indexers' own question, `Index::require_a_choice`. A node adds the answer to each `index_behind`, and the status gives it as a warning. Neither calls it an error, since earlier indexers may still be keeping the index fresh.

**Test.** `test_the_status_and_a_nodes_refusal_name_the_missing_choice` in `tests/formats/test_choosing_commits.py`, which fails without the fix.
